# Independent test of the large-batch and deadline fixes

It covers dce099dec, 4f2faea49, 3cbe3e20d, 9186f27be and eb4bc1c17, on real processes with one controller and up to five brokers. The clients were librdkafka 2.14 and kafkajs.

## Finds

**1. kafkajs loses acknowledged records although no leader moves. 4f2faea49 caused it.** The controller and one follower pause for 15 s. Six partitions have three replicas; one has that follower,
and another broker leads the other five. Each producer awaits every keyless `send`, with `acks=all`.

| Build | Runs | Lost by each of four producers with 2 or 3 records per send | Duplicates of an idempotent producer with one record per send |
|---|---|---|---|
| With the changes | 2 | 9 to 13 | 1 |
| The same, with a pause of 8 s | 1 | 0 | 0 |
| The parent of 4f2faea49 | 1 | 0 | 0 |
| Stock 4.4.0 | 1 | 0 | 0 |

`LeaderRole.redirectIfIsolated` fails the pending request after about 10 s, when the exemption ends, although no successor exists. Before, it waited and succeeded.
kafkajs then assigns the records anew and continues, and loses the refused part of later sends ([T-33](../bugs/transactions/T-033-kafkajs-after-leader-move.md)). Three runs with other assignments gave only duplicates.
librdkafka without idempotence stored 31 to 62 duplicates, against none before. A redirect only to a known successor should avoid both. By reading, the parent also refuses a send that starts after those 10 s.

**2. A cached batch above 7/16 of `client_traffic` cannot be consumed. Release 0.4.0 does the same.** With `-XX:MaxDirectMemorySize=64m`, a batch of 13 MB is acknowledged, but each Fetch is closed for lack of 26 MB
(2 of 2 runs, and 1 of 1 with 0.4.0). It is readable after a restart, and one of 6 MB at once. By reading, `CodecMeter.reserve` keeps its reservation when it moves the work to a bulk loop, which reserves again.

## Without a find

| Case | Runs | Result |
|---|---|---|
| Batches of 15 and 45 MB over TLS, with limited direct memory and a broker paused for 7 s | 2 | All 85 were read back, and the ISRs recovered |
| Batches of 15 MB over TLS to a stock follower | 1 | All 51 were read back |
| Ten stalled reads in one directory | 2 | An uncached read in the other took 10 ms |
| The leader's disk stalls between two batches | 3 | The second was redirected after 1.7 s |
| A full directory beside a 0.4.0 controller | 3 | No loss or duplicate. `acks=1` in the other directory took at most 20 ms |
| A full directory beside the current controller, also with kafkajs | 1 | No loss or duplicate. kafkajs got POLICY_VIOLATION |
| A leader cut off from all nodes for 12 s | 1 | librdkafka lost no `acks=all` record. kafkajs lost one as the leader moved, which is T-33 |
| One broker is killed and the others lose power 0.15 to 1 s later; twice one stays absent | 3 | Partitions returned within 2 s, with all 2,563 records |
| A sole successor of three replicas restarts cleanly | 1 | DeleteRecords times out, and succeeds once followers have fetched |

## Verdicts

4f2faea49's timing works, but its redirect needs a fix. The other four commits showed no regression.

The changed tests were read, and not run without their fixes. None is weaker without a reason:

- `IsolatedBrokerTest`, `LargeGroupTest` and `ReadLeaseTest` now assert the correct behavior. The removed tests of known bugs have successors.
- `DiskBacklogTest` follows the intended partial refusal. `ReplicationTest` keeps its assertions, and `LargeBatchTest` an equivalent one.
- `ResourceBudgetTest` omits `large_batches`, which is direct memory. No test adds up the direct shares, or the quarter of the heap for received responses.
- `LargeResponseGateTest` covers the gate alone, and not its use by `ClientConnection`. The redirect's test has no kafkajs request.

## Leads

- With five brokers and 64 MiB of direct memory, batches of 13 MB delayed small writes of another topic by up to 8.7 s. The machine was loaded, and the cause was not examined.
- Not run: franz-go, a stalled response that holds `LargeResponseGate`, and the first-fetch flag after a power loss, because that sole replica then waits for an absent broker, as documented.
