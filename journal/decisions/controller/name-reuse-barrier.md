# A barrier before a topic's name is reused

## Problem

R-61, T-15, T-16 and T-80 have one cause: a name is reused before the brokers know of its deletion. Release 0.3.0 had each broker infer that from leases,
timeouts and peers, and proceed if that was inconclusive. With the metadata of three replicas delayed by 300 ms, it lost 10 of 10 acknowledged records. With one
replica, it lost 3 of 400 without any fault. No rule on the broker can close this, since a cut-off ISR gets the same messages as in a quorum outage.
The inference also cost each offset commit and fetch a paced DescribeQuorum.

## Decision

DeleteTopics stores a `TopicTombstone` in the `ExtensionStore`, and `NameReuseBarrier` defers the name's creation ([the rule](../../../docs/design/topic-recreation.md)).
Brokers skip their checks if every registered controller has the barrier.

| Option | Result |
|---|---|
| Wait for unfenced brokers only | Unsafe. A fenced ISR that is cut off as a whole keeps acknowledging |
| Wait for every registered broker, and keep the tombstone until then | One lost host would block every re-creation and keep every tombstone. It is the fallback for ISRs that exceed a value's 32 KiB |
| Unfenced brokers and one member of each ISR | Chosen. The tombstone is removed under the same condition, since the topic could have been created then |
| Require only the deletion of a coordinator's follower | The first design, and unsafe: it still follows a coordinator that lacks the deletion ([R-140](../../bugs/replication/R-140-follower-of-lagging-coordinator.md)) |
| Keep exits only in memory | The first design. After a failover, one stopped broker blocked every name ([R-141](../../bugs/replication/R-141-failover-forgets-exit.md)) |
| Store the deletion's offset | A control batch can shift a pending record. The controller uses its committed offset when it first sees the tombstone |
| After a stock leader, apply the barrier to every name | Not built. Every creation after such a failover would wait for all heartbeats: 2 s with stock brokers, 9 s with a dead one. A broker that lacks a stock leader's deletion still has that leader's registration, and makes its own checks |
| Send a heartbeat after each deletion | Not built. It would save about 100 ms, and cost 1,000 requests per deletion on 1,000 brokers |
| Also wait while only fenced, unresponsive brokers block | Each waiting request occupies one of its broker's 16 connections for small changes, so this case is refused at once |
| `TOPIC_ALREADY_EXISTS` as the refusal | "Create if absent" would take it for a success. The protocol gives `REQUEST_TIMED_OUT` that meaning too if the request has no timeout, hence the second error code |

A tombstone doubles a deletion's records. A request for over 5,000 topics therefore spans batches, with each tombstone before its RemoveTopicRecord.

## The brokers' side

`MetadataReadIndex` is the only query and wait. Retention, compaction, listings, forwarded changes and `TopicNameCheck` use it.

- The first design had no fallback for other controllers, and then one that refused every write of a lagging leader. The first reopens R-61 and T-16 under stock
  controllers, and the second repeats the hang of R-61's first fix. So a fallback remains, as one instance in place of four.
- A peer's metadata offset replaces the relayed DescribeQuorum. A leader asks that peer for the topic of each write while it lags, in place of one
  comparison of all topics. A coordinator makes no comparison: it refuses while it is three records behind a peer, also in an outage.
- Without the query, a new coordinator could omit an offset whose topic its image does not have yet. `OffsetTopics` now refuses that group's fetch until it knows.

## Limits

- A sole replica whose exit is not [proven](proofs-and-hints.md) blocks its topic's name, or every name if it is a coordinator, until it starts or is unregistered.
- A stock controller can lead before its registration reaches a lagging broker, which then makes no check.

## Measurements

One controller and eight brokers on four cores of a busy machine, so that the pacing interval was 8 ms. A Python client sent 400 sequential requests of each kind, and
10 re-creations. Each cell has three alternating runs, in ms. The client and the load dominate these times: the gain of commits is within the noise.

| Operation | 0.3.0, p50 | Barrier, p50 | 0.3.0, p99 | Barrier, p99 |
|---|---|---|---|---|
| OffsetFetch | 22, 19, 12 | 11, 10, 10 | 59, 56, 37 | 34, 38, 33 |
| OffsetCommit | 36, 23, 19 | 31, 17, 22 | 111, 59, 57 | 97, 47, 66 |
| DeleteTopics and CreateTopics | 123, 76, 57 | 211, 228, 281 | 164, 92, 101 | 323, 316, 340 |
