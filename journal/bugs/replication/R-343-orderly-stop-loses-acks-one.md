# R-343: An orderly stop of the cluster loses `acks=1` records

- **Found by:** an independent test of the promises.
- **Symptom:** Three combined nodes got SIGTERM one after another. After the restart, 1 of 21 acknowledged records remained.
- **Cause:** The last ISR member reported its backlog only in its shutdown heartbeat ([R-31](R-031-shutdown-elects-eligible-replica.md)), which no quorum received. The next controller took it for crashed, and elected an eligible replica.
- **Fix:** While other replicas are eligible, a leader below the minimum ISR acknowledges `acks=1` only once the metadata has the mark of R-31, which it proposes by an AlterPartition with the state RECOVERING.
  A controller that has had no heartbeat from a marked leader in its term waits for that leader, [for 30 s](../../decisions/controller/backlog-wait.md). Without a lease, a marked leader also waits for the other members of its ISR.
  With a producer that ran throughout the stop, 0.4.0 lost 766 of 1,306 records, and the fix none of 989.
- **Rejected:** Requiring a lease leaves the records that were acknowledged while the quorum was still up. A wait without limit [kept partitions offline](R-600-absent-marked-leader.md).
- **Cost:** One record for each partition, and one commit of latency for its first such write. Without a quorum, such a leader without the mark acknowledges no `acks=1` write.
  If a marked leader fails during a controller failover, its partition is offline for 30 s. Partitions without `acks=1` or `acks=0` writes are never marked this way.
- **Test:** `PlannedOperationsTest.keepsEveryAcknowledgedRecord`, with its operation `restartCluster`
- **Limits:** All registered controllers must be of this release. If the quorum ends within one commit of the last follower's removal from the ISR,
  the records that this follower had not fetched are [unmarked](R-604-quorum-ends-before-mark.md). A stopping node closes its logs in between.
