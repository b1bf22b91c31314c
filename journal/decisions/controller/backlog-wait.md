# How long a partition waits for its `acks=1` backlog

## The problem

A leader below its minimum ISR has `acks=1` records that the eligible replicas lack, and its partition is [marked](../../bugs/replication/R-343-orderly-stop-loses-acks-one.md). The leader then ends while no controller is active.
After a shutdown it will return, and an election would lose its records. After a failure it may not, and the `acks=all` records must become available.

Only the absent broker's disk tells the two apart: the quorum and the other replicas were down, and have the same state in both. So every rule either loses records after a late start, or waits after a crash.

| Option | Orderly stop, leader starts last | Leader and controller crash |
|---|---|---|
| Elect at the fence, as in 0.4.0 | Lost 766 of 1,306 records | Elects at once |
| Wait without limit, the first fix | Lost none of 989 | Offline until an operator acts ([R-600](../../bugs/replication/R-600-absent-marked-leader.md)) |
| Wait only if the controller stopped cleanly | Loses none | Rejected by reading: one crash during a controller's restart still needs an operator |
| Wait 30 s for every leader below the minimum, without a mark | Loses none within 30 s, and closes [R-604](../../bugs/replication/R-604-quorum-ends-before-mark.md) | Rejected by reading: partitions with only `acks=all` would wait too |
| **Wait 30 s for a marked leader** | Loses none within 30 s | Offline for 30 s |

## The rule

`BacklogWaits` lets a candidate lead once it has sent heartbeats for 30 s of the controller's term, unless the marked broker has completed a controlled shutdown, or has registered or sent a heartbeat in that term.

The time counts from the candidate's first heartbeat, so brokers may start any time after their controllers. The value is a judgment: it covers nodes that are started together, and is a quarter of the Java producer's `delivery.timeout.ms`.
Nothing is stored, so a failover starts the wait again. The wait after a [controlled shutdown](../../bugs/replication/R-031-shutdown-elects-eligible-replica.md) has no limit, as before, because that broker is known not to have failed.
