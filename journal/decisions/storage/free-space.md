# A reserve of free space

## Problem

One producer filled three volumes of 300 MiB. Two brokers exited, and could not start to apply a lower retention, because a start replays the
write-ahead log into segments. Nothing warned first. On a volume of 350 MB the two files of that log alone took up to 256 MiB. Separately, a follower
of a compacted partition stopped replicating at 72%, because its temporary stray had to fit in half of the free space.

## Options

| Option | Result |
|---|---|
| Continue after `ENOSPC` | Rejected by reading. Appends take effect in memory before their write, and a failed sync cannot be repeated |
| One threshold for all writes | Rejected by reading. Followers would stop together with their leaders, lose their ISRs, and could not take the markers that retention waits for |
| Measure once a second only | At 1 GB/s that is more than a small reserve. Each append therefore subtracts twice its size until the next measurement, and an eighth of the reserve requests one |
| A ballast that covers a whole replay | 256 MiB for every directory, written at its first start, and absent from a volume that 0.3.0 has filled |
| **Three thresholds, a small ballast, and the obsolete bytes of the write-ahead log** | Chosen. The files are overwritten in place, so in the steady state their obsolete part is about what a replay writes |
| Hard links for a stray | Rejected by reading. Recovery and a restart at the same offset truncate a segment in place, which would empty the stray. The peak is the same, since the new copy needs the space too |

## Results

Three brokers on tmpfs, one run each.

| Fault | Result |
|---|---|
| A producer fills all three volumes of 300 MB | They stop at 273 MB with full ISRs. 64,729 of 64,729 acknowledged records are read, and a new group commits. 20 MB are written within 0.8 s of a lower `retention.bytes` |
| Only a follower fills | The longest produce latency is 595 ms, since the latency monitor removes it. It rejoins 3 s after a lower retention |
| 0.3.0 fills a volume with small batches, and cannot start | The start frees 135 MB, and the broker rejoins |
| The same with batches that bypass the write-ahead log | It starts at 349 of 350 MB, and rejoins 1.3 s after a lower retention |
| Another program takes all space at once | The broker exits, starts, and rejoins 1.3 s after a lower retention |

Each client then wrote for 25 s, with and without idempotence, while one of three brokers was full three times, for 2 to 6 s.

| Client | Error | Acknowledged records that were lost |
|---|---|---|
| Java 4.4.0, librdkafka 2.14, kafka-python 2.3, franz-go at 7f1884f9 | `NOT_ENOUGH_REPLICAS` | 0, and no send failed |
| Sarama 1.22.1 | `NOT_ENOUGH_REPLICAS` | 0. Sends fail after its three retries. The idempotent producer then gets sequence errors, and did not close |
| kafkajs 2.2.4 | `NOT_ENOUGH_REPLICAS` | 3 of 980, and 2 of 1,358 with idempotence |
| kafkajs 2.2.4 | `POLICY_VIOLATION` | 0 |

`KAFKA_STORAGE_ERROR` would name the cause better, but makes every producer refresh its metadata at each retry.

Moves first shared the producers' threshold and the periodic measurement. One then ended in a directory that another program had just filled, and its
partition refused producers. A move now measures its target first, and pauses a quarter of the reserve earlier.

A wrong guess: a paused follower would stall its leader for `replica.lag.time.max.ms`, and needed a new signal.

## The leaderships of a full directory

The reserve at first left them in place ([D-150](../../bugs/storage/D-150-full-broker-keeps-leaderships.md)), whereas the exit of 0.3.0 had moved them.

| Option | Result |
|---|---|
| The leader resigns by itself | Rejected by reading. It does not know its followers' space, so equally full replicas would pass the leadership around |
| A repair of the balancer, from its samples | Rejected by reading. It is off in upgraded clusters, a sampling round takes minutes at 1,000 brokers, and its handover changes the preferred leader for good |
| A suspicion, as for a slow disk | Rejected by reading. That also removes the broker from ISRs, and covers all of its directories |
| **Heartbeats name the full directories, and elections rank by them** | Chosen. A leadership moves only from a full replica to one with space, so it cannot oscillate |

A lower retention frees all replicas at nearly the same time. The controller can then act on an outdated report while the leader accepts producers again, so `acks=1` waits for the ISR until 9 s after the last report.

## Limits

- A full broker that serves kafkajs keeps its leaderships, since that client loses records when a leader moves. A stock or 0.3.0 controller ignores the report.
- A paused follower still fetches one batch for each partition and second, to learn its leader's start offset, and discards it.
- A stray that does not fit stops the replication of its partition. Discarding the log instead could lose the only copy of a segment that the leader has lost.
