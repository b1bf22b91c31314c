# A failing test for each defect of release 0.1.0

Each test below was run against 51e5617, where it failed with the row's symptom, and against 9b2c3f67, where it passed.

- **System** tests ran unchanged, with the released build in place of `server/target/quick/dist`.
- **Unit** and **simulator** tests were copied into a checkout of 51e5617. The adaptations follow the table.

| Row | Test | Kind | Failure at 51e5617 |
|---|---|---|---|
| W1 | `StockBrokerSafetyTest.pausedStockLeaderDeletesTheReplicaThatItLostDuringALargeBurst` | System | `Timed out after PT2M waiting for: the deletion of the replica` |
| W2 | `StockBrokerSafetyTest.towlineBrokerServesOnlyTheCommittedRecordsOfAMovedPartition` | System | `Expecting actual: ["committed", "aborted"] to contain exactly ["committed"]` |
| W3 | `ForwardedChangeTest.resendsAChangeOnlyIfItHadNoEffect` | System | `expected: TOPIC_ALREADY_EXISTS but was: NONE`: the new topic was deleted |
| W4 | `VoterVolumeTest.voterOnRestoredVolumeDoesNotElectLaggingOne` | System | `Expecting no elements ... to match given predicate but this element did: node 3`, whose log has "Elected leader" |
| W5 | `LeaderlessPartitionTest.towlineBrokersKeepEveryRecordAfterAVolumeRollbackARestartAndAPowerLoss` | System | `expected: ["value-0", ...`: the records read after the rollback are not the 100 acknowledged ones |
| W6 | `fault.DeposedLeaderTest.keepsFirstBatchesInOrderAndGivesOnlyRetriableErrors` | System | All three reads fail their assertion. The Fetch of an acknowledged offset gets `OFFSET_OUT_OF_RANGE` |
| W7 | The same | System | `expected: NOT_LEADER_OR_FOLLOWER but was: OUT_OF_ORDER_SEQUENCE_NUMBER` |
| W8 | The same | System | `[offset of the second batch] expected: 1L but was: 0L`, and the first batch times out |
| W9 | `ProduceTest.expiredProducerContinuesAlthoughItsFirstBatchWasOnceRefused` | Simulator | `expected: NOT_ENOUGH_REPLICAS but was: OUT_OF_ORDER_SEQUENCE_NUMBER` |
| W10 | `ManualDirectoryChangesTest.servesAPartitionThatWasMovedToAnotherLogDirectory(true)` | Simulator | `Expecting actual: [] to contain exactly ["d", "e"]` |
| W11 | `StockSetupTest.brokerRefusesOrReportsDynamicKeysThatItCannotApply` | System | `[log.retention.ms=0] Expecting code to raise a throwable` |
| W12 | `DataDirectoryTest.keepsAKeyDeletedThroughAReplicaThatWasOfflineUntilItsTombstoneExpired` | System | `Expecting actual: ["deleted", "kept"] to contain exactly ["kept"]` |
| W13 | `LeaderlessPartitionTest.topicIsCreatedBesideStoppedBrokersAndSurvivesAWipeOfItsOnlyInSyncReplica(true)` | System | `InvalidReplicationFactorException: Cannot place 3 replicas` |
| W14 | `RestoredMetadataTest.topicsKeepTheirRecordsAndAcceptWrites(TOWLINE)` | System | `TimeoutException: Expiring 1 record(s) for single-0:120001 ms has passed` |
| W15 | `AdminHandlersTest.enablingElrStoresTheMinIsrThatTheBrokersUse` | Unit | `"min.insync.replicas"="2" (expected: "1")` |
| W16 | `GroupReadTest.listsEveryGroupWhileCoordinatorsMove` | System | `NotCoordinatorException: Error listing groups` |
| W17 | `MonitoringTest.showsNoLeaderAndNoOutdatedCountsWithoutAQuorum` | System | `Timed out after PT2M waiting for: node 101 (towline) shows no leader` |
| W18 | `ForgottenVoteTest.candidateWithLongerTimeoutsDoesNotWinOnForgottenVote` | Simulator | `SafetyViolation: Durable: leader 2 of epoch 2 ... lacks the committed LogPosition[endOffset=3, epoch=1]` |
| A1 | `LeaderlessPartitionTest.stockBrokersKeepEveryRecordAfterACrashOfAllAndAVolumeRollback` | System | `Timed out after PT2M waiting for: a leader and 2 in-sync replicas of events-0` |
| A2 | The test of W13, with `false` | System | `Timed out after PT2M waiting for: a leader and 3 in-sync replicas of empty-0` |
| A3 | `GroupReadTest.servesReadsBelowTheMinimumIsr` | System | `TimeoutException: ... Call: offsetFetch` |
| A4 | `TwoReplicaRestartTest.acceptsWritesDuringARollingRestartOnlyIfTheOperatorLowersTheMinimum`, which replaced the first test when [R-7](../../bugs/replication/R-007-automatic-minimum-isr.md) restored the stall | System | `Timed out after PT2M waiting for: safe-to-stop node 101` |
| A5 | `BrokerExitDetectorTest.reportsNoBrokerWhileOneOfItsListenersAccepts` | Unit | `Expecting empty but was: [1]`, the ids of the brokers to fence |
| A6 | `TlsTest.refusesStoresWithWhichPeersCouldNotConnect` | Unit | `Expecting code to raise a throwable`, for another subject, address, issuer or trust store |
| C1 | `StockSetupTest.topicsOfOldStockBrokersKeepTheirKeysAndRanges` | System | `InvalidConfigurationException: Unknown config name: message.timestamp.difference.max.ms` |
| C2 | The test of W11 | System | `InvalidRequestException: sasl.kerberos.min.time.before.relogin needs the prefix listener.name.NAME.` |
| C3 | The test of W11 | System | `[metric.reporters=com.example.Missing] Expecting code to raise a throwable` |
| C4 | `CompactedReplicationTest.sendsAConsumerNoEmptyBatchExceptAtTheEndOfAResponse` | Simulator | `Expecting actual: [0, 0, 0, 0, 0, 1] to contain exactly [1]`, the record counts |
| C5 | `LogStoreTest.expiresRecordsWithoutTimestampsByTheTimeOfTheirFile` | Unit | `Expecting empty but was: ["1:a=2"]` |
| C6 | `FetchTest.longPollCountsAPartitionWithABacklogAsFull` | Simulator | `Expecting <CompletableFuture[Incomplete]> to be done` |
| C7 | `TlsTest.answersCloseNotifyOnAnOpenTcpConnection` | Unit | `SocketTimeoutException: Read timed out` |
| C8 | `StreamingDecompressionTest.allocatesNothingForTheBlockSizeThatAnLz4FrameDeclares` | Unit | `Expecting actual: 4169096L to be less than: 64000L`, in allocated bytes |
| C9 | `StockSetupTest.nodesLoadEveryNativeLibraryWithoutATemporaryDirectory` | System | The broker halts with `UnsatisfiedLinkError: no snappyjava in java.library.path`, and the record expires |

## Adaptations and substitutes

| Row | Difference |
|---|---|
| W9 | The released build expires producers every 10 minutes and has no setting for that, so no system test reaches the symptom |
| W10 | The simulator's `MemoryDisk` got the later rename between directories |
| W18 | The simulator's `QuorumNode` got timeouts of its own. `Timeouts` had one component less |
| A6 | The call of `markAsNodeListener` and one argument, which did not exist, were removed |
| C9 | The temporary directory is a path below a file, since mounting with `noexec` needs privileges. The broker then halts at its first Snappy batch, and not at start-up |

Where a row has several symptoms, the table shows the first. C1's `segment.bytes` and the parts of C2 and A6 that were found by
reading have no separate failure here.

## What the runs showed

- **The test of C8 passed at 51e5617.** lz4-java allocates the declared block size only up to 255 times the compressed size, and the
  test's frame held 1,000 zeros. It now holds 16,000 random bytes and 16,000 zeros.
- **W2 had no test for the released build's symptom on real processes.** The first one checked a refusal to join, and was deleted with that refusal.
- **The tests of W3, W6, W7, W14, A2 and C3 failed earlier, for another symptom.** They now use soft assertions, another order or a further case.

## The clients of C4 and A4

kafka-go 0.4.51 read five compacted topics from offset 0, the first four with `MaxBytes` of 1,000 and 1,000,000:

| Topic | Stock 4.4.0 | 51e5617 | First fix | Now |
|---|---|---|---|---|
| Ten small batches of one key | Complete | Complete | Complete | Complete |
| One key from 30 producers | Panic | Panic | Complete | Complete |
| Expired tombstones | Complete | Panic | Not recorded | Complete |
| Ten batches of 400 KB, so that a segment keeps only headers | Complete | Repeats offset 1 without end | The same | Complete |
| An expired tombstone at the end, with `max.compaction.lag.ms` | Complete | Not run | Repeats offset 1 until the next append | Complete |

So C4 was only partly fixed; see [missed-tombstones.md](../replication/missed-tombstones.md#empty-batches). A group of two kafka-go consumers read all
14,000 records of its writers, in five codecs, across two restarts and a kill of three brokers; 45 arrived twice. Its first write to a
topic that is created by use fails with UNKNOWN_TOPIC_OR_PARTITION, as on stock.

MirrorMaker 2 of 4.4.0 mirrored a topic between two clusters of three Towline brokers, while each of the six was stopped in turn after
`safe-to-stop`. All 9,600 records arrived once, with the defaults and with `exactly.once.source.support=enabled`. The topic's retention and a
group's offsets were copied. On 51e5617, the mirror stalled for the whole timeout of 2 minutes after the first stop.
