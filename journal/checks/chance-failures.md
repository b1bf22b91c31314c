# Tests that can fail by chance

One of 377 system tests failed in CI: a single `createTopics` got `TopicExistsException` just after a controller handover. The testkit and the
system tests were then read for steps whose outcome legitimately varies. The reading left out the request scripts, the packages `differential` and
`release`, and the comparison of configs. Only the first cause below has been seen to fail; the others come from reading.

| Cause | Remedy |
|---|---|
| A change that spans an election gets a timeout, or is resent and finds its own effect | `AdminOperations.applyChange`. `createTopics` still fails if the topic was listed before, and `deleteTopic` if it is never listed |
| A read reaches a broker that lacks an acknowledged change. `waitUntilServing` asked one broker, and accepted the registration of a killed process | `Cluster.waitUntilBrokersCaughtUp` reads each broker's metadata offset from ApiVersions, which stock reports too. `waitUntilServing`, `createTopics`, `deleteTopic` and `createAcls` call it |
| `kill -STOP` returns before the threads stop, so a paused node can still answer, or write while its volume is copied | `Node.pause` waits until every thread is in state T |
| A background thread writes the log, so a line can follow its effect | `Cluster.waitForLogText` |
| A broker that is delayed for 600 ms is suspected, and loses its leaderships and ISRs | `ClusterBuilder.disableBrokerTimeouts` where a test of something else names a leader, or `Waits.waitUntilAsserted` for a full ISR |
| `BalancerTest` took ten empty polls for the end of a topic | It waits for every acknowledged record |

Tests whose subject is a response keep the direct call: `ClientCompatibilityTest`, `ForwardedChangeTest`, `ControlPlaneTest` and the expected refusals.
Three tests that need the topic id keep it too. They have one controller and no fault.

## RandomFaultTest under load

The variant with stock brokers failed in CI at a1cb8fb1, and its logs are gone. The stock and the mixed variant then ran at the same time on four cores, beside builds:
twice each before the fix, and six times each at 5a053851. Two mixed runs failed, both in a new way. No run met diverged logs; `DivergedLogsTest` provokes them.

| Failure | Cause | Change |
|---|---|---|
| `plain-2` stayed offline (CI) | By its offsets, a last leader below the minimum ISR had a diverged tail | The controller [decides that case](../decisions/controller/log-comparison.md#the-last-epoch-that-could-commit) |
| `reader order` in `compacted-0` (CI) | The checker accepted a gap only if a final read showed the superseding record, and the final reads never ran. Five passing histories, stripped of those reads, gave 0, 3, 25, 545 and 639 such violations. The CI history itself could not be checked | Without final reads, every acknowledged or read record can supersede. The five then violate only `recovery` |
| `end offset only grows`: 1,907, then 1,857 | A stock leader began its epoch at 1,907 with a high watermark of 1,857. Stock reads that before it checks that it has reached the epoch's start, and a fetch can come in between. Its next reply was 1,907 | Counted, for the first reply of a stock leader's epoch only |
| Seven records got `UNKNOWN_SERVER_ERROR` | The outage outlasted the retention of 30 s. A stock leader had emptied its log, a Towline replica restarted from that, took over, and could not tell whether the retries were stored. That refusal is [documented](../../docs/design/replication.md#idempotent-producers) | Counted, only for that message, and if stock led the partition between the end of the record's retention and the refusal. [C-400](../bugs/testing/C-400-unverified-exemptions.md) removed that, and [the failure returned](#a-retry-of-a-batch-that-only-stock-had) |
| `one record per offset`, in one of four more mixed runs at 684ebd5e | A stock follower [kept the state of a diverged record](../bugs/replication/R-014-deleted-divergence.md) that retention had passed, and confirmed its retry with the old offset | Counted, only if stock led after the record's retention and the record was read at a later offset. Otherwise the run still fails |

With the new checker, the three failed histories pass.

Two tests failed in their set-up in runs of CI. `DivergedLogsTest`'s leader removed a paused follower after 300 ms on a loaded machine, so it now disables that timeout.
`KnownStockLeaderBugsTest`'s reader asked the stock one of two brokers for a coordinator, which could not create three replicas of `__consumer_offsets`, so it now sets one.

`RandomFaultTest` failed once at aa9f5446 with "Invalid transition attempted from state INITIALIZING to state IN_TRANSACTION" from a transactional producer.
The harness's wait for a send equalled `delivery.timeout.ms`, so it could abort just before the batch expired. The stock client then requires an epoch bump that it never requests.
The wait is now twice that timeout, and the exception still fails a run. The cause follows from the history and the client's source.
The race was not reproduced. A narrower one remained, by the client's source: it completes an expired batch's future before it records the failure, so an
immediate abort can still come first. The harness now waits 50 ms between a failed send and its abort. A sender thread that stalls longer there still fails a run.

`TieredSwapTest` failed once at 73a63b50 while it waited 2 minutes for the deletion of a topic's objects. A swap had interrupted an upload, which had only its `COPY_STARTED` record.
`SegmentDeleter` keeps such objects for four copy timeouts, as in 0.4.0, so the test now sets that timeout to 15 s.

`MonitoringTest` failed once at 4f091752 through a bug of the product, [N-700](../bugs/network/N-700-caught-up-before-bootstrap.md).

## The tests that changed after 0.4.0

These causes come from reading, and none was seen to fail.

| Test | Cause | Remedy |
|---|---|---|
| `MonitoringTest` | A follower can register before the leader. A client that sees this list asks again only after 5 minutes ([N-28](../bugs/network/N-028-admin-client-without-leader.md)) | The testkit's client, whose metadata expires |
| `KnownStockListingBugsTest` | The former coordinator may not have applied the move, and then lists its own state | `waitUntilBrokersCaughtUp` |
| `GroupReadTest.listsEachTransactionOnceAfterAMove` | It waited 50 ms for a move, and a listing that spans one has duplicates | It waits for the new leaders on every broker |
| `S3StoreTest` | A move can interrupt an upload, as the swap did in `TieredSwapTest` | The same copy timeout |
| `ShareConsumerTest` | A suspicion would move the partition, which fails an acknowledgement and changes the delivery counts | `disableBrokerTimeouts` |
| `KnownBugsTest` | Fixed ports, which two checkouts share. A failure left no node's log | A `PortBlock`, and the logs stay in the test's directory |

`FullStateOverloadTest` waited until its groups used less than 60% of their memory. Its remaining groups took 58.8%, and 60.7% once a share partition's state had grown.
It now measures those groups, and allows 1% more.

That was the only failure in four passes on 12 cores of a busy machine, with 6 to 9 clusters at a time. No script of `KnownBugsTest` was seen to need a second run.

| Commit | Classes | Tests |
|---|---|---|
| 4f091752 | The changed ones and those with open bugs | 151 |
| 4fdbf466 | All others | 297 |
| 098e57f2 | The 51 that finished first, with `RandomFaultTest` and the long swap tests | Not counted |
| 8e4c9db6 | All but 13, most of them long | 409 |

A fifth pass ran all nine tests of `RandomFaultTest` at once on those cores, at 1e8e3609. `keepsEveryGuaranteeWhileTheMinimumIsrChanges` broke no rule, but compaction had removed none of its
committed transactional records, which the test requires. The cleaner had run, and only 18 transactions had committed, so starvation is the likely cause. That is not proven.

A cause that fails one run in a hundred would probably not show in so few passes.

## A stock controller that starts

`ControllerSwapTest`'s secured variant failed once at 0ec22ab35 with `UnknownServerException`. A stock controller gave that answer to a stock broker, after the last Towline node had stopped:
[M-990](../bugs/migration/M-990-starting-stock-controller-refuses.md). It needs a forwarded request of a user who is no super user, just after a stock controller's start.

| Test | Remedy |
|---|---|
| `AdminWorkload`, and the denied creation in `ControllerSwapTest` | `StockAuthorizerRefusals` repeats the change, once for each refusal of that topic in a stock controller's log. Any other such error fails the test, and the outcome is still verified |
| `SwapScenario`, for the plug-in tests. Not seen to fail | It waits for stock's ACL publisher after a start. Stock logs that just before the load, so a stall of that thread throughout the following waits can still fail it |

The other swap tests have no authorizer, use the super user, or send no request to the restarted stock controller.

An independent reading of 3f0c67780 found its exemption for M-990 narrow: each repetition needs its own entry in a stock controller's log, and the final checks are unchanged.

## A retry of a batch that only stock had

The mixed variant of `RandomFaultTest` failed once at ee1f05cb1 on an overloaded machine: ten records of one batch, sequences 849 to 858, got `UNKNOWN_SERVER_ERROR`.
The replicas of `retention_only-1` were 102 (Towline), 103 and 104 (stock). All brokers were killed, and the partition had no leader for most of its retention of 30 s.

| Time | Event |
|---|---|
| 17:08:10.4 | 104 leads in epoch 3. 102 ends at offset 3,234, and is outside the ISR |
| About 17:08:12 | 104 stores and commits the batch at 3,249 to 3,258, and a consumer reads it. 104 is partly cut off, and the producer gets no response |
| 17:08:13.8 | 104 deletes those offsets, whose timestamps are 34 s old |
| 17:08:15.5 | 102 restarts at 104's start offset, 3,268, with its description of the producers |
| 17:08:16.5 | 102 leads in epoch 4, and refuses the retry 4 s later |

That is the documented refusal of [M-33](../bugs/migration/M-033-retry-after-copy-from-stock.md), which also shows why the description cannot confirm the batch. No Towline replica ever had it.
It is no regression: neither the classification nor the lookup has changed since fa8f53d80, and the same refusal failed a run before 0.4.0.
An exemption for it was [tried and undone](../bugs/testing/C-1170-documented-refusal-fails-run.md), so it can still fail a run.

A separate script confirmed the run's attributions to stock. Broker 104 appended all 273 second copies, in the three partitions for which it logged sequence errors.
Brokers 103 and 104 gave all 1,381 answers of `OFFSET_OUT_OF_RANGE`, and 103 the four outdated end offsets. The report names R-203 for all of these,
but some of the former came from a lagging stock follower that had never led that partition. The ten violations of the producer order were not traced separately.

## What can still fail

- Some tests promise that nothing moves with the default timeouts: `PausedVoterTest`, `StalledDiskTest`, the leader epochs of `ControllerSwapTest`, and
  the children of `RelayTreeTest`. A machine that delays a healthy node beyond those timeouts fails them. That promise is their subject.
- `DeposedLeaderTest`, `SuccessorLookupTest`, `GroupReadTest` and `ClientMatrixTest` keep the suspicion, and assume that it hits no other broker.
- `RandomFaultTest` can meet what remains of [R-8](../bugs/replication/R-008-diverged-tail-wins.md), where no election is safe. It demanded a recovery without an operator there, which no controller can give.
  `DivergenceOperator` now sends the documented unclean election, only after the controller's warning about diverged tails, and fails the run if that warning's own epochs or high watermarks decide the case.
  The run can still fail if the fault also restored a volume and that election takes the wrong tail, or on the waits of R-46 and R-47.
  An outage of over 2 minutes fails it too, and so would the refusal of a deleted batch's retry ([C-1170](../bugs/testing/C-1170-documented-refusal-fails-run.md)).

## Simulator and unit tests

All ten scenarios ran five or ten seeds in each of two JVMs, with different identity hashes (`-XX:hashCode=0` and `5`) and their own iteration orders of `Set.of`.
Every counter and the number of events were equal. So few seeds do not reach the rare paths.

A search of the unit tests for clocks, sleeps and unseeded generators found one such generator, which varies the pauses of `ControllerThreadTest`.
Their sleeps are polls or lower bounds, and their ports stay reserved. `SaslTest` and `ServerTest` each have one case that a stall of a second can fail.
