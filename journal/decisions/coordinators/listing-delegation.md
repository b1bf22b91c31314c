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
| Ask the predecessor during each request of any client, and omit what it accepts (03ab19c94) | Failed. Both reproductions passed, but a client that asked only the returned broker missed 4 of 12 groups without a bound in time ([T-750](../../bugs/transactions/T-750-delegation-omits-own-groups.md)) |
| The same, but the delegate accepts only an id that has just asked it | Not built. Exporters beside each broker share kafka-python's default id, so one would still miss its groups |
| No delegation | It saves about 250 lines, and no duplicate outlasts the return by 60 s. But each run of `kafka-transactions.sh` or of a librdkafka tool in that minute shows duplicates |
| **Delegate only for clients whose API always asks every broker** | Chosen |

## Decision

For 60 s after its return, a coordinator asks each partition's previous leader to list it for a Java or librdkafka client's id (`ListingDelegation`). It lists whatever is refused or unanswered itself. The delegate accepts if both of these hold:

- **The client knows it.** By a metadata barrier, it is unfenced and has not returned within 10 minutes.
- **It has not omitted the partition** from a response to that id since the id was last idle for 60 s. An id that has been refused has had its duplicates, and a later obligation would prolong them.

It then lists the partition to that id for 60 s, whoever leads it. So the listing has the entries whether it asked the delegate before or after, and whatever moves meanwhile.
ListGroups version 0 is never delegated, since its clients describe each group at the broker that has listed it.

### No rule is exact for other clients

Let S be the returned broker and F its predecessor. Three kafka-python clients share the default id. X does not know S and asks F, Z selects S with `broker_ids`, and Y asks both.
Y's requests equal those of X and Z together. X needs the entries from F, and Z needs them from S, so the responses to Y have them twice. `known/listing-after-pause` adds up such responses, and demands each entry once.
Release 0.4.0 passes it because S omits the entries, which fails Z.

That case's clients also list 25 s before they check, so F has just omitted the partition. The first version accepted anyway if both brokers had counted as many requests of the id.
That omitted entries once a response was lost, and it is removed.

## Result

`suspected/listing-duplicates` passes, and so do the three reproductions of T-147, `suspected/listing-omits-groups`, `suspected/overlapping-listing-omits-entries` and `history/incomplete_listing`.
`known/listing-after-pause` fails: its librdkafka clients and its plain requests get 39 entries for 30 groups.

## Cost

About 250 lines, one more use of a client's software name, and one round trip and barrier for each delegated request.

The delegate's obligation outlasts the delegation, so an id that has been spared duplicates gets them if it lists again between 60 and 120 s after the return. The first version avoided that by delegating until the id was idle,
which never happens for a monitor.

Duplicates also remain if the predecessor has returned too, as in a rolling restart, if a third broker led the partition within 60 s, and for a [forwarded listing](listing-forwarding.md).
[T-22](../../bugs/transactions/T-022-inexact-listings.md) and [Q-181](../../bugs/quorum/Q-181-outdated-broker-list.md) show that no rule is exact in the first and the last case.
