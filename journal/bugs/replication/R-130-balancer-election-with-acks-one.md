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
  `KnownBalancerBugsTest.changesStockLeaderOnlyAfterItsApproval` is expected to fail.
