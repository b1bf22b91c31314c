# Who lists the partitions of a returned broker

This describes release 0.4.0. [A later decision](listing-overlap.md) removed the claims.

## Problem

After one pause of a broker, librdkafka listed 48 entries for 30 groups. A client may not know a broker that has just returned, so its former coordinators repeated
its entries for 60 s ([T-22](../../bugs/transactions/T-022-inexact-listings.md)). Every rule that guesses at the former coordinator which brokers a client will ask is wrong for some client.

## Options

| Rule | Result |
|---|---|
| Stock's: list only what the broker leads | It removes about 400 lines, and [omits entries](listing-pairs.md) in 3 to 5% of the listings around faults |
| [Pair the requests of a listing](listing-pairs.md) | It omitted entries for a client that shares its id, and was reverted |
| Refuse while a client may not know a broker | Not built. Most connections never show a broker list, so nearly all listings would fail for 60 s, and kafka-python does not retry |
| One broker lists everything | Not built. It breaks every client that describes a group at the broker that has listed it |
| The former coordinator lists, and the returned broker omits | Chosen. It needs no guess: every client that knows the returned broker also knows the other |

## Decision

A coordinator that loses a partition to a broker that was unfenced within 60 s sends that broker a claim, unless it has returned within 60 s itself.
The successor then omits the partition, and gives its entries to the claimant alone. A lost claim leaves the former rule, which has duplicates but no omission.

- **The hand-back.** A listing may have asked one broker before the end of a claim and the other after it. So a claim ends for each client id only when that id has not listed for 60 s,
  and then neither error can occur. A fixed end would only have moved the duplicates by a minute.
- **No limit.** A claim first ended after 5 minutes in any case. An id that had listed all that time then got duplicates for 60 s, which weakened the guarantee of 0.3.0.
  Any fixed end does, since each omission obliges the claimant for 60 s. So each query of the claimant now renews the claim for its client id, on both brokers (`ClaimRenewals`).
  An id that asks only the successor renews nothing, and the claimant stops querying for an idle id. Clients that listed every 3 s for 400 s after a restart got no duplicate.
- **Removing the claims** would also have restored that guarantee, but with the duplicates of the problem above.
- **A further move to stock** suspends the claim after 60 s, since stock lists the partition whatever was claimed ([Q-180](../../bugs/quorum/Q-180-claim-outlasts-move-to-stock.md)).
- **A new cluster** has no claims. The first version also claimed after a broker's first unfencing, and failed `GroupReadTest.listsIdsThatMoveBetweenTheRequestsOfASlowListing`, which asks the successor alone.
- **A fenced claimant** loses its claims at once. The successor remembers its omissions, so a claimant that restarts within a listing still supplies the entries.
  An id that has kept the claim therefore gets duplicates for up to 60 s after the claimant's fencing, as in any rolling restart.
- **ListGroups version 0 ignores claims.** As far as we know, librdkafka's `rd_kafka_list_groups` sends it, and then describes each group at the broker that listed it, so it needs the entry from the coordinator.

`known/listing-after-pause` now gets 30 entries from all five clients: a connected and a new librdkafka client, kafka-python, stock's tool and raw requests.

## Cost

During a claim, a request to the returned broker alone lacks the claimed partitions, and the claimant's response has groups that it does not coordinate.
For a client id that lists at least once a minute, that lasts until the partition moves or the claimant restarts. The rule adds about 100 lines and removes none, since a rolling restart, in which both brokers have just returned, still needs the former rule.
