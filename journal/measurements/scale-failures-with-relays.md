# The three scale failures with and without relays

`bench/quorum-load bench/workloads/hollowmere.properties OUT systems=towline broker.stock.percent=0 rack.count=3 broker.count=100 partition.count=40000 topic.count=1000
probe.rate=40 probe.mix=config:100 phases=burst,failover,catch_up burst.count=1 failover.faults=pause_follower towline.set.towline.metadata.delivery=MODE` at f5580f83.
Five controllers of 1 GiB and 100 simulated Towline brokers shared four cores of a busy machine, so the times are no comparison. Each column is one run, and passed the log checks.

| | `auto` | `direct` |
|---|---|---|
| S1, 50,000 records: elections; duration | 0; 6.8 s | 0; 5.1 s |
| S2, a follower paused for 8 s: elections; longest commit gap | 0; 163 ms | 0; 207 ms |
| S3, a broker 3 million records behind: used a snapshot; caught up after | Yes; 159 ms | Yes; 149 ms |

Simulated brokers do not load the snapshot that they download.

## An overload that also starves the controllers

81 real brokers with 32,400 partitions, three controllers and the client shared those four cores, at 56da59b7. The topics' creation took 166 s, in which the quorum had nine elections,
and brokers were suspected 56 times, in two groups. Heartbeats of running brokers had timed out at the controller. The ISRs were full at the end of the creation, no broker was fenced,
and the leaders were the preferred ones 80 s later. The creation and the recovery wrote about 100,000 records in all. Under the producer, 37 more suspicions followed.
It got 3% of a core and had no record acknowledged, so the run was ended, and says nothing about the six unmatched records of the earlier starved run.
