# R-130: a leader change by the balancer lost `acks=1` records

- **Found by:** reading, while the [balancer](../../decisions/controller/balancer.md) was built.
- **Symptom:** the balancer changed leaders with preferred elections. With slow followers, one rebalance of 24 partitions lost 6,003 acknowledged records, without any failure.
- **Fix:** the leader is listed as removing, which starts the handover of [R-9](R-009-acks-one-backlog.md), and the stored move makes the controller retain its replica. The same test then lost none, in two runs.
  A stock or 0.3.0 successor would remove that replica, so no handover starts unless every registered controller is current.
- **Rejected:** moving only the leaderships of brokers without recent `acks=1` writes. One such producer would stop the balancing of leaders, and the first write after a pause would still be exposed.
- **Wrong guess:** `replica.fetch.min.bytes` would keep the test's followers behind. Towline has no such setting, so that test passed without the fix.
- **Test:** `BalancerTest.keepsAcksOneRecordsWhileItChangesLeaders`, `LeaderHandoverTest`.
- **Cost:** `acks=1` has the latency of replication during a handover. If a controller is rolled back and becomes active during one, that partition loses a replica, but no record.
- **Stock leaders:** automatic balancing takes no leadership from them ([R-150](R-150-balancer-moves-kafkajs-leader-on-stock.md)).
- **Open, for `towline balance start`, drains and repairs:** a stock leader acknowledges `acks=1` until it is deposed, and no request makes it stop earlier or tells which `acks` its producers use.
  The attempt below keeps those records, but was rejected. `KnownBalancerBugsTest.changesStockLeaderOnlyAfterItsApproval` is expected to fail.

## Attempt: a leaderless pause

Commit 055cf1e2 deposed a stock leader without a successor, so that no log changed, and read both log ends with ListOffsets.
It elected the successor if that had every record. Otherwise it elected the same leader, and tried again 300 ms later, up to 20 times.
Three stock 4.4.0 brokers had 16 of 24 leaderships moved under librdkafka with `acks=1` and two kafkajs producers. Each row is one run on an overloaded machine.

| Followers | Election | Lost `acks=1` records | kafkajs duplicates | Pauses | Completed handovers | Median pause |
|---|---|---|---|---|---|---|
| Default | Direct | 10 of 101,076 | 3 | | | |
| Default | After a pause | 0 of 93,120 | 14 | 31 | 16 | 798 ms |
| Fetching every 500 ms | Direct | 34 of 105,696 | 2 | | | |
| Fetching every 500 ms | After a pause | 0 of 101,076 | 14 | 97 | 11 | 124 ms |

- It does not end reliably where it matters. With slow followers, one handover failed 20 times, and another election overtook four. A drain would have to stall, or lose the records after all.
- Each pause is two more leader changes for every client of the partition, also those with `acks=all`. Each can cost kafkajs records ([R-150](R-150-balancer-moves-kafkajs-leader-on-stock.md)), and its duplicates rose about sixfold.
- By reading, a stock controller that takes over during a pause leaves the partition offline until its next periodic election.
