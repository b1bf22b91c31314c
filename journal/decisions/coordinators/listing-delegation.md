# A returned coordinator delegates its listing

## Problem

[Without claims](listing-overlap.md), a returned broker and its predecessor both listed its entries for 60 s, since a client may know only the predecessor.
Clients that remove no duplicates got them after every pause or restart. The reproductions `known/listing-after-pause` and `suspected/listing-duplicates`, which 0.4.0 passes, failed.

## Options

| Option | Result |
|---|---|
| Restore the [claims](listing-claims.md) | Not built. A claim is made at the move, for all clients, so the claimant may already have answered a listing without the entries. That was [T-147](../../bugs/transactions/T-147-listing-lacks-a-coordinator.md) |
| The longest-running broker lists everything | Not built. It is exact while that broker runs, but no response then comes from a coordinator, which `kafka-transactions.sh` prints and `broker_ids` of kafka-python selects |
| Every broker reports the client ids that have read a list without the returned broker | Not built. It takes a request to every broker, and any producer with librdkafka's default id brings the duplicates back |
| **Ask the predecessor during each request, and omit only what it accepts** | Chosen |

## Decision

For 60 s after its return, a coordinator asks each partition's previous leader to list it for this client id (`ListingDelegation`). It lists whatever is refused or unanswered itself. The delegate accepts if both of these hold:

- **The client knows it.** By a metadata barrier, it is unfenced and has not returned within 10 minutes.
- **It has not omitted the partition** from a response to that id within 60 s.

It then lists the partition to that id for 60 s, whoever leads it. So the listing has the entries whether it asked the delegate before or after, and whatever moves meanwhile.
The delegate's obligation would itself cause duplicates at the end, so a coordinator keeps delegating until the id has been idle for 60 s. ListGroups version 0 is never delegated, since its clients describe each group at the broker that has listed it.

### An id that has listed just before the pause

The delegate omitted the partition then, and so refuses. With that rule alone, `known/listing-after-pause` cannot pass, since its clients list 25 s before they check. No rule that never omits can:
the returned broker's request may end a listing that asked the others before the pause, and the other two requests may come from a client that does not know it. Both need the entries.

So the delegate also accepts if the coordinator had answered exactly as many requests of that id before its return as the delegate had received at its last omission.
That is right for clients that ask every broker once. The Java client repeats a lost request, so its responses are not counted, and it never relies on this.

Any other client can miss entries if both of these happen. Its request reaches the coordinator only after that broker's fencing, return and election, within the listing's 60 s.
And the coordinator has answered exactly one more request with that id, of a client that asked only it, or whose response was lost. Release 0.4.0 omitted entries on the first condition alone.
Removing the comparison from `ListingHistory.acceptDelegation` closes that case, and gives these ids duplicates for up to 60 s after the pause.

## Result

Both reproductions pass, and so do the three of T-147, `suspected/listing-omits-groups`, `suspected/overlapping-listing-omits-entries` and `history/incomplete_listing`.

## Cost

About 250 lines, and one round trip and barrier for each delegated request. A response then has entries that its broker does not coordinate, for as long as the id lists at least once a minute.

Duplicates remain if the predecessor has returned too, as in a rolling restart, if a third broker led the partition within 60 s, and for a [forwarded listing](listing-forwarding.md).
[T-22](../../bugs/transactions/T-022-inexact-listings.md) and [Q-181](../../bugs/quorum/Q-181-outdated-broker-list.md) show that no rule is exact in the first and the last case.
