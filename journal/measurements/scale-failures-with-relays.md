# The three scale failures with and without relays

`bench/quorum-load bench/workloads/hollowmere.properties OUT systems=towline rack.count=3 probe.rate=40 probe.mix=config:100 phases=burst,failover,catch_up burst.count=1
failover.faults=pause_follower wait.timeout.s=600 broker.stock.percent=PERCENT towline.set.towline.metadata.delivery=MODE`, with the change of 8e4c9db6d before its rebase:
five controllers, 300 simulated brokers and 120,000 partitions. They shared eight cores with other work, at load averages of 150 to 500 on 32 cores, so **the times are no comparison**.
Each column is one run, and passed the log checks. The broker of S3 returns directly after the 3 million records.

| | Towline brokers, `auto` | Towline brokers, `direct` | Stock brokers |
|---|---|---|---|
| S1, 50,000 records: elections; duration | 0; 16.5 s | 0; 11.3 s | 0; 3.9 s |
| S2, a follower paused for 8 s: elections; longest commit gap | 0; 669 ms (another run) | 0; 128 ms | 0; 32 ms |
| S3, a broker 3 million records behind: snapshot; log | 14.4 MiB; 0.01 MiB | 14.3 MiB; 0.00 MiB | 14.5 MiB; 0.00 MiB |
| S3: caught up after; the probes' commit p99 meanwhile | 1,589 ms; 1,111 ms | 1,330 ms; 190 ms | 132 ms; 7 ms |

Simulated brokers do not load the snapshot that they download. A real stock 4.4.0 broker that restarted 700,000 records behind, with scheduled snapshots disabled,
got one that the controller wrote for it, and was unfenced 0.5 s after that write.

## The runs that failed

- Two earlier `auto` runs had not written the 3 million records at the default timeout of 180 s. S2's figure is from the first. Later in that run, at a load average of 500,
  about 100 brokers were fenced for missing heartbeats for 9 s, and returned within 10 s. That did not recur, and starvation is the presumed cause.
- Four of the six runs changed their leader before S1, when followers had got no response for 500 ms. No run logged a handover.
- The first run with stock brokers replayed 129 MiB of log in S3. The simulated broker kept its high watermark across the restart, which stock does not. The table has the corrected one.

## 300 brokers on one link

Three voters with links of 100 Mbit/s, and 300 empty stock observers that start at once: `voter.count=3 partition.count=10000 topic.count=400 probe.rate=2 link.mbit.s=100 link.packet.us=0
link.shapes.load=false phases=snapshot_storm server.config.metadata.log.max.record.bytes.between.snapshots=500000`. One run each, at the same time.

| | 4f091752 | With [Q-644](../bugs/quorum/Q-644-slow-link-never-catches-up.md)'s fix | The link's limit |
|---|---|---|---|
| All have 380 MiB of snapshots | Not within 100 s | 35 s, at a probe commit p99 of 202 ms | 32 s |

## A zone's loss with the leader

`voter.count=3 zone.includes.leader=true phases=zone_failure` with 300 Towline brokers under `auto`, one run: one election, after 0.5 s. The leaderships had moved after 2.3 s, and the zone's return
took 11 s without another election. About 5% of the outage's probes took 10 s, which matches the number that were sent to the paused leader before the election.

## An overload that also starves the controllers

81 real brokers with 32,400 partitions, three controllers and the client shared those four cores, at 56da59b7. The topics' creation took 166 s, in which the quorum had nine elections,
and brokers were suspected 56 times, in two groups. Heartbeats of running brokers had timed out at the controller. The ISRs were full at the end of the creation, no broker was fenced,
and the leaders were the preferred ones 80 s later. The creation and the recovery wrote about 100,000 records in all. Under the producer, 37 more suspicions followed.
It got 3% of a core and had no record acknowledged, so the run was ended, and says nothing about the six unmatched records of the earlier starved run.
