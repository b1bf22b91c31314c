# Share groups

## Problem

Stock 4.4.0 enables share groups by default, and one application that uses them kept a whole cluster's brokers on stock. A share group has three roles, and each must move between stock and Towline,
so the records and the requests between brokers are fixed. The leader's own state is free.

## Decisions

| Question | Options | Choice |
|---|---|---|
| A failed state write | Undo the change, as stock does; drop the partition, as the coordinator runtime does; repeat the write | Repeat it. The merge of states ignores order and repetition. An undo can hand out a record whose acknowledgement is stored after all, and a reload frees every lock at each coordinator move |
| Writes of one partition | One for each request; one at a time with all changes | One at a time. Its rate is then independent of the number of consumers |
| A deposed leader | Deliver until it learns; confirm with the followers; confirm with the share coordinator | The coordinator. A fetch with acknowledgements has that round trip anyway, and it also shows a reset |
| The start offset of `latest` | Store it with the first acknowledgement, as stock does; store it first | First. Otherwise the next leader chooses a later offset, and skips delivered records |
| The lock limit | The span of offsets, as stock; the locked records | The locked records. Complete ranges merge, also in the stored state since T-141, so the state stays within twice the limit |
| Threads | A lock for each partition; one event loop | One loop for sessions, partitions and the coordinator, which the simulator runs as it is |
| Pruning | Track each key's oldest needed record; rewrite all snapshots | Rewrite them after 50,000 obsolete records. It needs no timer, and adds at most a third to the writes |
| Memory | Two new pools; the groups' pool | The groups' pool. New ones would have assigned 86% of the heap, above the 81% that `ResourceBudgetTest` allows |

## Measurement

`bench/share-load bench/workloads/share.properties OUT record.count=1000000` ran alternately on an idle machine with 32 cores. Three brokers had four cores each, and 64 Java consumers with default settings
drained four partitions, one of which had half of the records of 100 bytes. Each system drained the topic once before the measured run, and each record arrived once.

| System | Records a second | Broker CPU for each record |
|---|---|---|
| Stock 4.4.0 | 235,924; 328,866; 251,829 | 16.3; 12.3; 16.2 µs |
| Towline | 1,817,957; 1,828,768; 1,942,813 | 2.6; 2.5; 2.4 µs |

The medians differ by a factor of 7.3. Towline's runs last only about 0.55 s, and the gains of the single decisions were not measured apart. The busiest partition has 2,000 locks,
so its 910,000 records a second are one lock cycle in 2.2 ms. With a processing time of T for each poll, no broker can exceed about 2,000 records per T in a partition, and the ratio shrinks.

The first runs reported duplicates among the last records. The benchmark had closed consumers without a commit, which releases their last records.

## Checks

- `ShareDifferentialTest` sends about 55 requests to stock and to Towline. It found one difference, the leader epoch of a reset partition, which was a wrong guess of -1.
- The simulator's `share-groups` scenario passed its first 400 seeds. `PlantedShareBugTest` shows that its rules catch an early confirmation and a skipped record.
  Seed 208 caught a delivery without the round trip, which takes too long to repeat in every build.
- One round of the fault harness with `--voters 3 --variants SHARE_GROUP --seed 1` had 47 faults, 246,451 confirmed acknowledgements and 19,791 redeliveries, and no violation. Its first run passed
  although only the Java client had received records. The low count of redeliveries showed [why](../../bugs/transactions/T-146-redirect-starves-share-fetch.md).
- With `MIXED_BROKERS` and 14 faults, no record was skipped or held twice. 20 were delivered after a confirmed acknowledgement, all by a stock leader that was isolated and deposed.
- A stock cluster of one controller and three brokers with only default settings was swapped and rolled back, broker by broker, from a program that is not kept. Six share groups, of which three started after the first swap,
  each got all 18,074 records. An exactly-once streams group counted them correctly, and both tools showed the offsets after each step.
- An idle node had 66 threads with both features enabled or disabled, and used 4.2 s of CPU time in a minute either way, in one concurrent run on an overloaded machine. The `share-groups` thread starts with its first task.
- A unit test found that the offsets' expiry asked a share group for its subscriptions, which would have halted the broker after 10 minutes. No system test runs that long.
- The first swap test expected each start offset to reach the log's end. Stock stores it one write late, and reports the rest as complete records.

## Not covered

Delayed requests have [their own entry](share-state-order.md). Stock leaders keep stock's rules, so the guarantees need Towline in both roles.
