# Promise check of release 0.5.0

An independent test ran a21d97695 as separate processes on a busy host, recorded what clients sent and received under random faults, and checked that history.
**It found no lost `acks=all` record, metadata change or committed offset, and no new wrong answer of a Towline node.** It found one stall, whose cause is in the Java client.
Four of the 14 runs failed a rule: one by that stall, and three by answers of stock brokers. It relaxed no rule, and reviewed no commit or changed test.

## Load

It extended the checker of [the previous check](promise-check-after-scale-changes.md), which has idempotent and transactional producers, both group protocols, share and streams groups, compaction, DeleteRecords, reassignments and re-created topics.
The first run had only that load. The additions are:

- Producers with `acks=0`, `acks=1` and `acks=all` on the same partitions of a growing topic, read from leaders and followers.
- Static members of both protocols, and two groups whose members keep changing their protocol. One of those copies a topic exactly once.
- Transactions over many partitions that mostly abort, read with `read_committed` from random offsets (two runs).
- Share groups that are reset, deleted or replaced by plain offsets, and must then deliver exactly the expected records (two runs, 809 reads).

The checker detected all 69 violations that were planted in one history, and 16 that were planted for the new rules in two others.

## Runs

The runs had 147 faults and 2.2 million operations. Those include 185,844 acknowledged records and 11,524 committed transactions of the main producers.
Power losses discarded unsynced ext4 writes. Stock is 4.4.0.

| Cluster | Faults | Count | Result |
|---|---|---|---|
| 3 controllers and 4 brokers; 4 runs | Kills, stops, pauses, cuts, power losses, delayed requests | 35 | Pass |
| One combined node, two directories | Power losses, also of a frozen disk and during recovery; kills | 14 | Pass; none of 9,635 `acks=1` records lost |
| 3 brokers, one replica, reassignments, two directories | Power losses, kills, pauses, cuts | 12 | Pass |
| Heaps of 112 MiB, 2,141 aborts in 160 partitions each | Power losses, kills, lost disks, cuts | 17 | Pass; 52,032 reads were exact |
| Balancer commands, `acks=1` required to survive | Stops of one, several or all nodes | 11 | Pass; none of 11,641 records lost |
| 3 combined nodes | Kills, pauses, cuts, power losses, 410 delayed requests | 13 | Failed: the find |
| Mixed nodes; 2 runs | Kills, stops, pauses, cuts, rollbacks to stock | 15 | Pass |
| Stock brokers | Kills, stops, pauses, cuts, quorum failovers | 9 | Failed: 1 of 195 listings lacked groups, and stock threw NoSuchElementException in `ConsumerGroup.fromClassicGroup` |
| Stock brokers | The same | 9 | Failed: a consumer's valid position was refused 43 times while a stock leader was cut off, which refused direct fetches too |
| Mixed nodes, dynamic voters | Swaps both ways, voter changes, kills | 12 | Failed: 1 of 271 listings lacked groups, when all brokers were stock |

[The guarantee](../../docs/reference/guarantees.md#records) allows such listings with stock coordinators. The checker reports the following as notes, which fail no run:

- Up to half of the listings had duplicates ([T-22](../bugs/transactions/T-022-inexact-listings.md)).
- All-Towline runs with crashes or cuts lost up to 0.7% of the `acks=1` records. Only a sample was traced.
- They lost 1 to 10% of the `acks=0` records, 1% with only planned operations, and 26% on the single node.
- Stock nodes gave outdated answers, and stock leaders lost `acks=1` records.

## Find: a Java consumer stops reading a partition for 5 minutes

A leader is cut off from the other nodes, but not from clients. A Java 4.4.0 consumer starts meanwhile, and gets its metadata from that broker. Its position, a committed offset or a `seek`, has the successor's leader epoch.
After the fault, it reads its other partitions but not that one, without an error, although [every group should read to the end](../../docs/reference/guarantees.md#availability). In the random run, that lasted until the run ended 95 s later.

| Three combined nodes, 40 consumers | Stalled |
|---|---|
| a21d97695 | 1 and 2, in two runs |
| The same with `metadata.max.age.ms=10000` | 5, each for 10.3 s |
| The same, healed before the consumers start | 0 |
| Release 0.4.0 | 3 |
| Stock | 4 |

The position awaits validation, and has no leader. The client refreshes its metadata once, and the isolated broker repeats the older epoch. `OffsetFetcherUtils.regroupFetchPositionsByLeader` then drops the position without requesting another refresh.
So the stall lasts for `metadata.max.age.ms`, by default 5 minutes. Lower that key, or restart the consumer.

## Leads

- Once, a Java admin client that was bootstrapped to the healthy brokers stayed with the isolated one, and `listOffsets` timed out after 60 s. [R-62](../bugs/replication/R-062-isolated-leader-names-itself.md) names only producers.
- The single node listed a start offset that was lower after a power loss, in 21 responses. No acknowledged deletion was undone, and no promise forbids it.
- One partition of the one-replica run lost 3 `acks=1` records in a cut. It probably had two replicas, because it was added during a reassignment; that was not confirmed.
- The eviction of aborted ranges in the run with small heaps follows from a calculation, and was not observed in the metrics.
- Not run: TLS, relays, wrong clocks, damaged or full disks, tiered storage, offset expiry, stock 4.0 or 3.9, a broker's swap from stock to Towline, and more than four brokers.

## Repetition on ecb56711d

An independent test repeated the check once on ecb56711d (build 1afea3, seed 29057), with 22 faults and about 401,000 operations. It relaxed no rule.
**The all-Towline history passed. Each of the other two failed one rule once, through known behavior of a stock broker.** None lost an acknowledged `acks=all` record, metadata change or committed offset.

| Cluster | Faults | Acknowledged records | Committed transactions | Result |
|---|---|---|---|---|
| 3 controllers and 4 brokers | 9: kills, a stop, a pause, cuts, power losses; also 242 delayed requests | 16,728 | 589 | Pass: 141 rules held |
| 3 controllers, 3 stock brokers | 7: a kill, a stop, a pause, a cut, quorum failovers, a controller's lost disk | 11,661 | 250 | Failed: 1 of 188 listings lacked groups; 114 other rules held |
| Mixed nodes | 6: a stop, a pause, a cut, quorum failovers, a swap that rolled one broker back | 15,217 | 815 | Failed: 1 of 1,132 retries got another offset from a Towline broker; 114 other rules held |

The counts of records and transactions are those of the main producers. The histories and logs show these causes:

- **The listing.** A stock coordinator was killed and fenced, and its stock successor loaded the missing groups 5.4 s after the fencing. The listing ran in between.
  The successor had stopped applying metadata: stock waits for the offset deletion of a deleted topic, which timed out twice after 5 s. The guarantee excludes a move from a stock coordinator.
- **The retry.** A batch had offset 647, which retention deleted. A broker was then rolled back, and stock rebuilt its producer state from the log's start at 802.
  As the leader, it stored a retry of that batch again at 1321, 29 s after the original. A later Towline leader answered the next retry with that copy's offset.
  This is [M-40](../bugs/migration/M-040-stock-stores-retry-again.md), with a retention far below `delivery.timeout.ms`. Stock brokers gave 15 more wrong answers to retries, which the checker reports as notes.

Notes of the all-Towline history:

- It lost 6 of 7,515 `acks=1` records: five at the start of a cut, and one that was acknowledged 10 ms before its leader's kill. It lost 9% of the `acks=0` records.
- 115 of 240 listings had duplicates (T-22). Seven records of producers without idempotence were reordered; the one that was traced was a request delayed by 5 s.
- A follower kept three strays and logged errors after a cut of 18 s, with a short `delete.retention.ms`. That matches [D-31](../bugs/storage/D-031-false-stray-at-a-filler.md); the strays' keys were not compared.

One lead remains: stock loaded no producer snapshot after the rollback. If `towline checkpoint` wrote one, stock might recognize such a retry. That was not tried.
