# Keeping stock brokers safe

Four Towline choices were checked against stock's controller and Raft code, but not against its broker. Each harmed a stock cluster.

## The early snapshot (W1)

A paused stock leader lost its replica, got a snapshot on waking, and kept acknowledging `acks=1` records: 5 of 5 were lost.
Stock's snapshot load never stops a removed replica. A stock leader causes the same only once the log is deleted.

| Option | Result |
|---|---|
| No early snapshot | A restarted broker replays 3 million records |
| Only for brokers that registered as Towline | The same for stock brokers. The Raft layer would need the image, and a node that was swapped back fetches before it registers |
| Only for fenced or unregistered brokers | The paused broker is fenced |
| **Only if Fetch v18 has high watermark -1** | Stock publishes nothing before it knows a high watermark, and never forgets one. Stateless |

The first plan combined the second and last options, so that a running Towline broker still got its snapshot. That needs no node
kind: a Towline observer reports -1 while the leader's last reply was over 32,768 records ahead. The field only makes a leader
answer at once, which it does anyway then. The cost is one reply of log before the snapshot. Stock 4.0 and 3.9 have no v18 and
replay the log, as does a running broker of an earlier Towline release.

## Transactions (W2)

A Towline broker beside stock brokers served aborted records, and compaction let them supersede committed ones.

- A refusal in the controller does not work under stock controllers, and the response has no message field.
- A check after the registration leaves a fenced broker, to which controllers assign replicas.
- So the broker checks before it registers. It must catch up first, unless its directories show an earlier registration.
- Refusing a stock broker that joins Towline brokers would close the only way to move data back to stock, and refusing a member's
  restart would take its partitions offline. Both stay possible. The data is protected where it would enter: a follower copies no
  transactional batch, so it leaves the ISR before the batch can commit. That also covers two brokers that register at the same time.

Compaction ignores the keys of transactional batches that an earlier release copied. Hiding those batches from `read_committed`
consumers would need a transaction index or a scan of each zero-copy read, and was not built; the changelog has the step.

## The minimum ISR (W15)

Enabling eligible leader replicas stores a cluster default. The controller cannot see the brokers' files, so it stores what a stock
controller would once a stock broker is registered. Refusing until the operator sets a default would fail a request that works on stock.

## Fast fencing (A5)

A new leader probed one listener 160 ms after its election, before a stock broker's next heartbeat. A stopped proxy then looked
like a dead process. Now every listener that ever accepted must refuse. Requiring all registered listeners would disable fast fencing
wherever one is unreachable from the controllers. With a single, proxied listener only time helps: the new leader waits 5,120 ms for
a stock broker (a 2 s fetch timeout and a 2 s heartbeat interval), 640 ms for a Towline broker, and 160 ms for the previous leader's own
Towline broker. These delays are derived, not measured, and apply only to a broker that dies during a failover. A dead broker
behind a proxy that still accepts is left to its lease.

## The remaining differences

Every row of the tables of differences was then compared with the stock broker code that receives its effect: the lifecycle manager,
the AlterPartition manager and `Partition`, the replica fetcher, `UnifiedLog`'s append, the producer state, the metadata and config
publishers, forwarding, topic auto-creation and the marker sender. Most were read in 4.4.0, and their deciding branches compared in
4.0.2 and 3.9.1. Rows that only voters or clients can observe have no such code. Five defects were found; each test failed before its fix.

| Difference | What stock's broker does | Effect | Fix and test |
|---|---|---|---|
| Default minimum ISR of 2 | Caps it at a replica count that includes replicas being added | Moving a partition's only replica refused `acks=all` until the copy ended | [The operator sets 1](../controller/two-replica-topics.md#a-single-replica). `TwoReplicaRestartTest` |
| A Towline broker checks dynamic keys by type and range | Validates them against its file; a thread pool may at most double. While one stored default is invalid, it applies none | After `num.io.threads=64`, a later `log.retention.ms` never took effect | A stock broker gets the change with `validateOnly` first. `StockBrokerSafetyTest` |
| A segment replayed from the write-ahead log ignores `segment.bytes` | A follower marks the partition as failed after an append above that size | A response had 10,700 bytes with a limit of 3,000 | Reads for stock followers are capped. `StockFollowerTest` |
| ListOffsets waits for a leadership confirmation | After OFFSET_OUT_OF_RANGE, the fetcher sends two for each partition, and blocks with its partition lock | It cannot send the Fetch that confirms the leader, so each lookup waited for the controller, or failed without one | A follower that names a leader epoch needs no confirmation. `StockFollowerTest` |
| Default of 3 replicas | 4.4.0 leaves the count to the controller | With a fully cordoned broker, creation failed with INVALID_REPLICATION_FACTOR | Cordoned brokers do not count. `LogDirectoryTest` |

The last three were shown in scripted tests; stock's reaction is from its source. Refusing the thread pool keys in a mixed cluster was
rejected, because the admin client picks any broker for a cluster default, so a valid change would fail at random.

These costs remain:

| Difference | Cost for stock |
|---|---|
| The check of cluster defaults | It asks one stock broker. If none is active, or the Towline broker's principal lacks `AlterConfigs` on the cluster, keys that only stock applies are refused |
| A `towline.` cluster default | Stock hides the value of an unknown key. 3.9's `kafka-configs`, which replaces all cluster defaults, then fails unless the command repeats the key (run on a 4.4.0 broker) |
| Paced ISR expansions | A stock broker has one AlterPartition in flight, so its next ISR change waits up to 2 s during a burst |
| Log comparison | A leaderless partition needs two live replicas and a route from the controllers, where stock elects the last leader and may lose records |
| Early removal of a stalled follower | It applies to stock followers too, but never below the minimum ISR |
