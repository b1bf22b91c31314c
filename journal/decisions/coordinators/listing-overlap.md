# A listing never omits an entry

[A later decision](listing-delegation.md) spares new Java and librdkafka clients the duplicates after a single broker's return.

## Problem

A default Java admin client listed 0 of 5 groups without an error, in three ways ([T-147](../../bugs/transactions/T-147-listing-lacks-a-coordinator.md)). Two more omissions were known for clients that share an id.
Four of the five came from rules whose only purpose was to remove duplicates: the [claims](listing-claims.md), the [dropped forwards](listing-forwarding.md), and the guess that a client knows a returned broker
because its id has just asked it. [No rule is exact](../../bugs/transactions/T-022-inexact-listings.md), so one of the two errors must be chosen.

## Options

| Option | Result |
|---|---|
| Keep the claims, and answer every former coordinator's query | Not built. It closes two of the cases. But each restarted broker queries too, so the duplicates that the claims remove return unless a further time window excludes it |
| A claim says for how long its sender has listed the partition | Not built, for the same reason |
| Remember outdated broker lists by client id, not by connection | Not built. It would be exact for new clients and help kafka-python. But every librdkafka producer with the default id reads a list during an outage, so all their admin clients would get a copy from every broker for 10 minutes |
| Keep only the guess about a client that has just asked | Not kept. It avoids duplicates for new Java and librdkafka clients after a restart, but a second client with that id then misses entries |
| **Only the absence of a request counts as evidence** | Chosen |

## Decision

A broker lists each partition that, within the last 60 s, was led by itself, by nobody, by a broker that it has not seen leading, or by one that the connection's broker list lacks (`CoordinatorMoves`).
A start counts as unseen leaders for all partitions. It asks the current coordinator, which withholds the entries only if the client must know it and no request with that client id has lacked them within 60 s.

The argument is an induction over a listing of at most 60 s. The partition's leader at its start is in the client's broker list, or the partition has none and every broker lists it. That broker answers with the entries,
or asks the current leader. If that one withholds them, it has either answered this listing with them or will still be asked, and the same then holds for it. A request with the same id can only add duplicates.

The Java client reads its broker list for each listing, so it gets no forwards. That removes no protection, and spares it the longest duplicates.

## Cost

`CoordinatorListings` and its helpers lost about 500 lines and every window other than 60 s and 10 minutes. A forwarded listing no longer waits 1 s.
Clients that remove no duplicates now get them for 60 s after every return of a broker, which the reproductions `known/listing-after-pause` and `suspected/listing-duplicates` report.
A librdkafka connection with an outdated list gets them for up to 10 minutes once the client has refreshed its list elsewhere, which exceeds the guarantee.
In its first 60 s, a restarted broker asks every coordinator for each listing.
