# Independent test of listings, regained partitions and stock-only features

## Method

A test that was independent of the implementation ran one controller and three brokers as separate processes, with Java 4.0.2 and 4.4.0 consumers, kafka-python and stock's tools.
The cases ran on commit 9296675c, and for comparison on release 0.3.0 and on stock 4.4.0.

## Finds

| Trigger | 9296675c | Control | 0.3.0 | Stock | Outcome |
|---|---|---|---|---|---|
| A client connected during a broker's pause. Another with its id lists only that broker | 20 of 30 groups, in 6 of 6 listings | Two ids: 30 | 30 | 20 | [Pairing is reverted](../decisions/coordinators/listing-pairs.md) |
| A member joins and leaves. The first one seeks in `onPartitionsAssigned` | A valid transaction is refused, in 2 of 2 runs | No seek: accepted | Accepted | Accepted | [Fixed](../decisions/coordinators/regained-partitions.md), unless it had fetched that offset earlier |
| The controller and a follower stop for 60 s | A live member expires | With the follower: kept | Expires | Kept | [T-112](../bugs/transactions/T-112-session-expires-in-quorum-outage.md), fixed |
| `upgrade --release-version` in a mixed cluster | A share consumer gets 0 of 30 records, under both kinds of controller | No upgrade: an error | Not run | 30 | [T-113](../bugs/transactions/T-113-features-enabled-again.md), fixed for Towline controllers |

Java 4.0.2 without a rebalance listener wrote 30 outputs for 20 inputs if it called `position` after it had regained a partition. So did 0.3.0 and stock.
That is an open part of [T-84](../bugs/transactions/T-084-commit-of-regained-partition.md).

Concurrent full listings with one client id omitted nothing, and neither did a client that restarted during the pause. Java 4.4.0 released no partition between two polls.

## Changed tests

| Test | Verdict |
|---|---|
| `StockFeatureTest` disables both features before the new broker starts | As strict. Its second test asserts the refusal, the remedy and the next offset |
| `ConsumerGroupTest.refusesOneTransactionOfAnExpiredMemberUnlessItHasFetchedOffsets` | Stricter for partitions, client ids and a failover. By design, a fetch with the member's client id and host no longer needs `requireStable` |
| `KnownListingBugsTest` became `ListingHistoryTest` | Restored with the former rule |
| `DelayedRequestTest` repeats a commit after a retriable error | As strict: it still requires the close |
| Harnesses format with both features at 0 | No assertion changed. Only `StockFeatureTest` still swaps with stock's default levels |
