# Independent test of clients and connectors before 0.5.0

An independent test ran a21d97695 as separate processes on one busy machine. Each figure is from one run unless a count is given.
No run lost an acknowledged record, and no exactly-once result was wrong. It has one find, of low severity.

## Find: short-lived consumers starve under an unused quota

One broker has batches of 1 MB and a `consumer_byte_rate` of 45 kB/s. Six Java consumers exhaust it for 45 s and close.
For the next 130 s, a consumer starts every 5 s and closes 5 s later.

| Build and case | Served, of 26 later consumers |
|---|---|
| a21d97695 | 0 |
| The same, with a lifetime of 8 s | 1, the third |
| The same, without the first six consumers | 7, which is the whole quota |
| Release 0.4.0 | 6 |
| Stock 4.4.0 | 0, and none of the first six either |

- **Promise:** [limits.md](../../docs/reference/limits.md#broker) withholds records only while the quota is overdrawn. [N-26](../bugs/network/N-026-shared-quota-starvation.md) bounds a closed connection's delay by its throttle and one burst.
- **Cause, by reading:** a closed connection stays in `FetchQueue` for at least 10 s. Without any debt, `QuotaTracker.getAllowance` refuses the next consumer because of that entry,
  and `chargeFetch` queues it at its second refusal, 100 ms later. It closes and blocks its successor, so the queue never empties.
- **Extent:** a batch took 22 s of the quota. With 1 MB at 100 kB/s, and with 16 KiB at 200 kB/s, both releases served about equally many. By reading, a consumer that waits for over 10 s is served.
- **Untested fix:** remove an entry when its connection closes.

## Verdicts

| Change | What ran | Verdict |
|---|---|---|
| 84e7b1f77 | Six waiting consumers close, and the quota rises from 25 to 75 kB/s | Fixed: a new consumer's first record took 18 s, against 83 s and over 100 s in an earlier test. A rise to 49 kB/s took 12 s, with a later gap of 30 s |
| 84e7b1f77 | Ten consumers, while the quota alternates between 200 and 400 kB/s every 5 s | Each got 3 to 11 MB in 130 s, with gaps of up to 70 s |
| a21d97695 | The controller and a follower pause for 15 s, under six kafkajs and five librdkafka producers | Fixed: kafkajs lost and repeated none of 2,184 records, also beside its own `acks=0` sends. All 2,315 `acks=0` records of librdkafka were stored |

The broker's code equals that before 80d1e75f8, except for `QuotaMeter`. The tests were only read:

- `QuotaTrackerTest` keeps its three cases, and its new one fails without the fix.
- `IsolatedBrokerTest` drops the assertions of the reverted behavior. Only its expected failure for R-1200 now detects a return of that behavior, so a fix of R-1200 needs a test that an open connection's `acks=0` append still waits.
- `PlantedTransactionBugTest` selects one occurrence of its mutation, and expects the same violations. `ReusedGroupIdTest` only gains an expected failure.

## Runs without a find

Faults were rolling restarts with `safe-to-stop`, kills, and pauses of 1 to 35 s. A checker compared the clients' histories with the final logs.

| Run | Size | Result |
|---|---|---|
| Java 0.11.0.3, 1.1.1, 2.1.1, 2.4.1, 2.8.2, 3.8.1 and 4.4.0, and librdkafka with both group protocols: produce, consume, and copy in transactions. kafka-python and kafkajs: produce and consume | 9 faults, 60,000 records, 4,400 transactions | Exact, and no error reached an application. Only producers without idempotence repeated or reordered records |
| The same with TLS and all three client quotas, partly starved of CPU | 9 faults, 121,000 records | No loss. The first three leads |
| Nine of those clients with SASL_SSL, sessions of 15 s, follower reads, a drain and a kill of all nodes | 9 operations and faults, 54,000 records | No loss. Java 1.1.1 had 21 stored records confirmed without an offset, as documented |
| Restarting exactly-once members of Java 2.8.2 to 4.4.0 in seven groups: eager, cooperative, static, and mixed with KIP-848 | 12 faults, 17,400 transactions | Exact |
| Idempotent and transactional Java 1.1.1 to 4.4.0 with split batches, oversized records and invalid timestamps | 6 faults, 77,000 records | Once, in order and atomic |
| The same from 2.1.1, with `delivery.timeout.ms=1500` | 8 faults, 60,000 records | No loss, and atomic. 40 records were stored twice; the three that were traced had expired, which the guarantee excludes |
| Java 3.8.1 and 4.4.0 commit, abort, time out or are replaced at epoch 32,766, while a broker is killed | 20 ids, 128 transactions | Atomic, and each replaced producer was refused |
| MirrorMaker 2 of 3.7.2, exactly once, and of 3.3.2 | 12 faults each in two clusters, 77,000 records | 3.7.2 was exact, and 3.3.2 repeated 8 records. No translated offset was ahead |
| Exactly-once Streams of 3.3.2 and 3.7.2 in one application, beside short-lived clients, under quotas | 10 faults, 9,907 records | Exact, and no exception reached an application |

## Leads

None was repeated or compared with stock, except where stated.

- Under quotas, a transactional Java 2.1.1 producer hung at a restart, after its own `Attempt to send a request to node 3 which is not ready`.
- A kafkajs process stopped once, when its consumer disconnected during a rejoin. By reading, that client's fetch loop then never yields. Three more processes did not show it.
- librdkafka had a pause of 98 s in a group, which fits T-40, and one of 77 s in a transaction that ended with a fencing, which fits T-46.
- Java 1.1.1 and 2.1.1 sometimes did not finish their sends within 25 s of `close`. In the traced case, 1.1.1 kept retrying OUT_OF_ORDER_SEQUENCE_NUMBER after a split and a refused record.
  Neither did so without faults, on Towline or on stock.
- Not run: the Go clients, whose modules were unavailable; network partitions; and Connect's source and sink connectors under quotas.
