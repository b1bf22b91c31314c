# Independent test of the redirect of producers, full volumes and three smaller fixes

An independent test ran 101666785 as separate processes, on a loaded machine. Each case ran once unless a count is given. "The earlier build" precedes 113e445fb and has 4f2faea49.

## Find

**Requests with `acks=0` of closed connections exhaust an isolated leader's `client_traffic`.** It is a regression of 113e445fb, and breaks LI1.

- **Steps:** Pause the controller and follower 3. Short-lived librdkafka producers with `acks=0` each send 500 KB to a partition on [1,2,3], and close. The heap is 512 MiB.
- **Result:** After about 250 producers, broker 1's healthy partition on [1,2,4] gave consumers no record (2 of 2). In the longer run, 33 s after the last producer had closed,
  a consumer read 0 of 548 records, and a new `acks=all` write of 500 KB failed. The broker recovered when the pause ended.
- **Controls:** The earlier build, 0.4.0 and a pause of only the controller pass. So do 24 long-lived producers, whose pipelining is bounded.
- **Cause:** Without a lease, such an append waits for the high watermark. `ProduceHandler.createRequest` gives it no timeout, and it retains its frame and socket. The redirect on isolation was its only bound.
- **Same cause:** A leader that reaches no node discards `acks=0` records for the whole cut: 2,552 in 38 s and 2,727 in 42 s, against 174 in 15 s on the earlier build.
  [R-1140](../bugs/replication/R-1140-redirect-without-successor.md) names that cost, and the known issues do not.

## Verdicts

| Commit | Case | Result |
|---|---|---|
| 113e445fb | The controller and a follower pause for 42 s; five kafkajs producers, and librdkafka with `acks` 0, 1 and all, idempotence and transactions | No loss, and 103 correct transactions. After its timeout of 30 s, kafkajs stores up to 5 duplicates, also with idempotence. Stock does too, and loses records, in a pause of 36 s |
| 113e445fb | The leader is cut off from all nodes for 38 and 42 s | librdkafka resumes after 30 s (earlier build: 3 s), loses no `acks=all` record, and has 340 correct transactions. `acks=1` loses 6 or 7 records, as on the earlier build. kafkajs loses records of sends for several partitions, as in T-33 |
| 113e445fb | The leader is cut off from the controller for 16 s | Producers resume after 3 s. Only `acks=0` loses records. 302 correct transactions |
| 41db3ef8a | Requests for 51 and for 150 empty partitions just above the inode reserve; in the second case idempotent, and then a crash | Both are accepted. All 3,000 records of the second are stored once and in order |
| 41db3ef8a, e861ce271 | Another program fills the only volume, or the metadata volume | The broker exits with 70, as documented, and producers wait less than 1 s. In the first case it then starts on the freed volume, and no record is missing |
| 54eb6c4bf | Read only | It changes no product code |
| 4d398a1dc | A cached batch of 13 MB with 64 MiB of direct memory; batches of 3 MB with TLS between brokers (4 runs) | All are consumed. One TLS run had latencies of up to 6 s, which the other three did not repeat |
| 04ff959ab | Cancellation of a removal that stock left behind | It succeeds, and the partition keeps [1,2,3] |
| d6dbecb37 | Read only | It changes only three messages |

## Changed tests

- `IsolatedBrokerTest` now expects the redirect at the timeout or with a successor, as the fix intends. None of its new cases has `acks=0`.
- `FullVolumeTest` lost the cases of `RetryingDisk` with that class. D-152 has an expected failure instead.
- `ReassignmentTest.repeatedCancellationAfterAnOriginalReplicaHasFailedKeepsTheFirst` became an expected failure, which the known issues disclose.
- `FileTransferTest` and `SuccessorLookupTest` are stricter.
- By reading, each fix has a test that fails without it. None was run against a reverted fix.

## Leads

- With a leader cut off from all nodes, a librdkafka transaction waited for the whole cut in two of three runs, one of them on the earlier build. The cause is unknown; a pending verification or marker is a candidate.
- A leader whose topic was deleted and re-created during its isolation finds no successor, so by reading its producers wait for their timeout.
- Not tried: Java, franz-go and Sarama producers, and many short-lived producers with `acks=1` or `acks=all`, whose requests should hold memory until their timeout.
