# Tests that changed since 0.2.0

An independent review compared these tests and checkers with release 0.2.0, or with their first version, up to commit e3414f07.
"As strict" allows for a behavior that the named fix changed on purpose and that a test now asserts. The review read the changes, and ran only the tests that it restored.

| Test | What changed | Verdict |
|---|---|---|
| `TwoReplicaTopicsTest` | Removed with its class (R-7) | As strict: `ReassignmentTest` requires unchanged configs and an eligible single replica |
| `UnderReplicatedTopicsTest` | Removed with its class, whose list is now in the metadata (R-33) | As strict: `ReplicaExpansionTest` covers deletion, expansion, reduction and 1,500 topics |
| `TwoReplicaRestartTest` | Expects the refusal by default (R-7); adds a hung replica and a sole voter | As strict |
| `RebootTest` | Four rebooted voters of five wait (Q-7); the leader may refuse an addition; new histories | As strict |
| `DelayedRequestTest` | A retriable error replaces a closed connection (T-12); an older connection cannot undo a rewind (T-19) | As strict: a pool's raising commit has its own test |
| `TransactionalAppendTest.comparesABatchOfKafkajsWithOneThatAwaitedVerification` | Other records get an error instead of an append (T-53) | As strict: a false confirmation still fails it, and another test requires the append after the transaction |
| `ConvertedLogTest`, `StockFiles` | Several segments; a deleted transaction index | Stricter |
| `SimulatedBroker`, `LogDirectoriesTest`, `NodeControl`, `TestQuorum`, `DiskLosses`, `ProxyNetwork`, `ScriptedCluster` | Moved code, reserved ports and more faults | As strict |
| `TransactionalProducer` of the testkit | A fatal error needs a successor, a timeout or a stock broker | Stricter |
| `TransactionalProducer` of the simulator, `ClusterScenario` | More scenarios and faults; cancellations also with lost disks | Stricter |
| `AdminClients` | Accepts NOT_ENOUGH_REPLICAS only while no broker is active (R-18) | As strict |
| `ForwardingClients` | Accepted that error for any request | Was weaker. **Restored:** a refused topic must never exist, which also excludes a refused deletion |
| `LeaderElectionTest`, two tests of a backlog | Asserted only the leader, no longer the ISR, the ELR and the mark | Was weaker. **Restored,** with the state that R-31 specifies |
| `RecordCheck`, `RecordOrigins`, `StockRefusals` | Any sequence error in a stock leader's log excused the duplicates of all unanswered records. `RetryingProducer` provokes such errors on purpose | Was weaker. **Narrowed:** its errors excuse nothing, and none excuses its records. One Java producer's error can still excuse another's duplicate on that partition at that moment, only beside stock brokers |
| `DataTopic.RETENTION_ONLY` | The fourth topic took a quarter of the others' records, and alone satisfied the required deletion by retention | Was weaker. **Restored:** each topic's rate, and a required deletion on the compacted topic where Towline leads |
| `BrokerExitDetectorTest` | Four of five tests accepted the early report without the fencing, and repeated reports | Was weaker. **Restored** |
| `RecordedState` | Let every leader sync before it answered a Fetch | Was weaker. Its author has limited that to an uncommitted addition of a voter: as strict |
| `ScriptedReplica`, `ReplicaFactory` | Generation probes are answered only on request | As strict: `GenerationProbeTest` covers the other answers |
| `ControllerDifferentialTest` | Asserts each intended difference (R-2, R-3, R-6, R-18, R-22, R-35, R-37, R-38), and only then deletes that topic; sends no SET with a null value (N-11) | As strict, except that a deferred election (R-35) is checked by its members, replicas and leader, not by its whole state |
| `DivergenceOperator` | Elects uncleanly between diverged logs, also with intact disks (R-8) | Was weaker. **Narrowed** ([C-11](../bugs/testing/C-011-operator-ends-needless-wait.md)) to the wait that is R-8's open cost and has an expected-to-fail test. Every check of records stays in force |
| `PlantedBugTest` | The bug in the epoch floor is caught by a scripted history, not by random seeds | As strict for the checker. It no longer shows that `disk-loss` forms that history |
| `PlantedClusterBugTest`, `RecoverySearchTest`, `PlantedTransactionBugTest` | Patches follow the code; a stall no longer counts as a catch | Stricter |
| `CleanupCheck`, `NodeVersions`, `TopicChannel`, `RecoveryOperator` | Narrower exemptions | Stricter |
| `RandomFaultTest` | New runs. Those with stock brokers have no transactions (T-36) | As strict for the earlier runs |
| `LogComparisonTest`, `MinIsrChangeTest`, `AlterPartitionTest`, `BrokerLifecycleTest`, `AdminHandlersTest`, `ActivationTest` | Expect the elections, refusals and records of the controller's fixes | As strict |
| `TransactionScript`, `TransactionDifferentialTest`, `TransactionCoordinatorTest` | Map three specific differences from stock's coordinator | As strict elsewhere |
| `RestartedSequenceTest`, `LateRetryTest`, `ProduceTest`, `ProducerStateTest` | Refusals of kafkajs (T-37), retries with their first timestamp (T-1), an expired producer (T-2), retention on the leader (R-15) | As strict |
| `StockFollowerTest`, `TombstoneReplicationTest` | A refused fetch is repeated once (M-9); a copy waits for space (D-5) | As strict |
| `PendingRegistrationTest` | No test of the file without a checksum, which is now deleted unread (R-26) | As strict |
| `RaftDriverTest`, `VoterChangeTest`, `ForgottenAcknowledgementTest` | Three bootstrap servers (Q-4, whose refusal has a test); no fixed leader id; more histories | As strict |
| `ForwarderTest`, `StockConversionTest`, `StockToolsTest`, `TransactionTest`, `ReleasedDataTest` | A final refusal (U-7), the new repair instruction, a wait for stock's shell (C-1), more assertions | As strict |
| `Known*BugsTest` | Cases of fixed bugs became ordinary tests | As strict. D-31, U-1 and T-15 keep a narrower open case |
| `Recorder`, `TransactionLoad` | The load continued after the last fault (C-9) | Was weaker. **Restored** ([C-10](../bugs/testing/C-010-load-ends-hanging-transaction.md)) |
| `RestartedSequenceTest`, `ScriptedBroker` | The test declares its client as Sarama, so none covered the recognition of Sarama's default client id (T-44) | Was weaker. **Restored** in `DelayedRequestTest` |
| `SimulatedBroker`, `SimulatedCoordinators`, `PlantedTransactionBugTest` | Follow a renamed method (R-42), a constructor and a changed line | As strict |
| `DelayedRequestTest`, `KnownKafkaPythonBugsTest`, `ListenerProbeTest`, `StockLeaderEpochsTest`, `TombstoneReplicationTest` | Extracted methods, and more cases | As strict: the earlier cases keep their requests and assertions |
| `LaggingCoordinatorTest`, `RecreatedTopicFixture` | A stock leader that registers during the lag; the first topics are created through the coordinators' broker | Stricter |
| `BrokerExitDetectorTest` | Advances the same 100 ms in steps of 1 ms | As strict |
| `KnownStorageBugsTest`, the case of D-31 | The key in the gap is deleted instead of overwritten | As strict: the former history must now pass, in `keepsNoStrayForAGapThatStockHasCompacted` |
| `KnownCompatibilityBugsTest`, the case of M-31 | Moved to `StockLeaderEpochsTest` | Stricter: it must pass on a compacted topic, and the open case must fail on the uncommitted record |
| `KnownElectionBugsTest`, the third case of R-21 | Removed: its fix delays the fencing that the case scripted | As strict: `BrokerExitDetectorTest` and `LeaderlessPartitionTest` require the right behavior |
| `known-bugs/clients/kafkajs_commit.py` | Prints the word that `KnownBugsTest` requires | As strict |
| `LeaderElectionTest.waitsForTheOperatorWhenNoReplicaIsKnownToBeComplete` | Lets the unclean election wait 10 s for brokers that never answer (D-38) | As strict |
| `TombstoneReplicationTest.restartCopyUnderThrottle` | The tombstone no longer expires, since that now leaves a stray (D-34) | **Weaker,** which is that fix's open cost. The former history is back as an expected-to-fail test |
| `ListenerProbeTest` | A request for a certificate no longer counts (R-40), and the probe with credentials is a stub | Stricter: `SafeToStopTest` runs that probe on listeners that require a certificate |
| `LogComparisonTest`, `ScriptedLogs` | The case of D-38 must pass; emptied logs can have an epoch (R-46) | Stricter |
| `TransactionalAppendTest.refusesABatchWhoseVerificationAMarkerOvertakes` | The first attempt gets a retriable error, and the retry TRANSACTION_ABORTABLE (T-51) | As strict: neither is stored |
| `RecordedRequestsTest` | Ignored the forgotten topics of a dynamic quorum's Fetch, which now carry the committed voters (Q-40) | Was weaker. **Narrowed** to that one entry, an intended difference from stock's bytes |
| `PlantedServerBugTest`, `PlantedTransactionBugTest` | The timeout's patch follows the code (T-47) | As strict. The first no longer matched, and was corrected |
| `StockConversionTest.acceptsARetentionPassDuringStocksShutdown` | Its renamed files have no gap, and it checks the start offset and the clean epoch (D-35) | Stricter: the former files, with their gap, must count as a missing segment |
| `KnownConversionBugsTest`, the case of T-1 | Its client is one whose batches are compared with the log, and the first batch is deleted | As strict for such a client: the former history must now pass |
| The cases of D-35, D-36, D-37, Q-12 and R-28 | Became ordinary tests | Stricter. `StableOffsetTest` checks D-37 through ListOffsets |
| `ForkTest`, `EarlySnapshotTest`, `VoterAddressTest`, `LostMajorityTest`, `RestoredMetadataTest`, `OrphanedConfigSwapTest`, `StatusTextTest` | Extracted methods, more cases and more assertions | As strict or stricter |
| `AuditedStore`, `QuorumChecker`, `ImageStore`, `DiskImage`, `StockFetcher`, `StockState`, `ScriptedReplica`, `ScriptedBroker` | Pass on new state and disk tasks; the model of stock has neither | As strict |
| `ProducerStateTest`, `ProducerStatesTest`, the case of T-21 in `known-bugs` | The three tests of T-21's fix were removed when that fix was undone | **Weaker** than with the fix, and as strict as before it: the case is expected to fail again |
| `RetentionTest`, `KnownRetentionBugsTest` | State whether the broker follows another node's controller (R-15) | As strict: the histories and assertions are the same |
| `Recorder`, `TransactionLoad`, second review of C-10 | A missing case resumes the clients only after the open transactions have ended; a hanging one is awaited once | Stricter: `TransactionCheck` reports every recorded set of end offsets |
| `DivergenceOperator`, second review of C-11 | Elects only if nothing proves a tail uncommitted | Stricter: each such election also met the former condition |
| `DelayedRequestTest`, `RecreatedTopicFixture` | Adds Sarama's default client id; the coordinators' topics keep their one replica | As strict: the faults and assertions are the same |
| `RecordedRequestsTest`, second review | Ignores only a single entry with one partition, and runs again with strict replies | Stricter: a strict node must send every recorded byte |
| `ForkTest.restartOnSnapshot` | The voter has stored its range after its snapshot. Before, the snapshot lay beyond the stored range | **Weaker** for that history, which now begins a new range so that healthy nodes are not refused (Q-40). `MetadataDirectoryTest` covers a stop between the two writes. A snapshot of another release is now expected to fail in `KnownForkBugsTest` |
| `MetadataDirectoryTest.readsCommittedVotersOnlyIfTheLogHasTheirEnd` | The range has an end, which the log must have | As strict: a log that lacks the start also lacks the end |
| `LostSegmentEpochsTest` | The follower gets only the first batch of the one filler (D-44); another assertion | As strict: it must still end inside the original batch |
| `KnownSlowDiskBugsTest` | Syncs of 2 s instead of 800 ms | Stricter: `ElectionTest` must pass the same seeds with 200 ms, 800 ms and 1 s |
| `LateRetryTest`, `OrphanedConfigSwapTest`, `ReplicaExpansionTest`, `LogComparisonTest`, `RestartedSequenceTest`, `GroupReadTest` and others | Only added cases and assertions | As strict |
| `KnownCompatibilityBugsTest`, the large invalid batch of T-48 | Moved to `RestartedSequenceTest` | Stricter: it must pass, with every codec |
| `RestartedSequenceTest`, the case of M-40 | Moved to `KnownCompatibilityBugsTest` when its fix was undone | Was weaker. **Restored** in `RepeatedBatchTest`, with the second fix |
| `RestartedSequenceTest`, three tests of a deleted batch; `KnownCompatibilityBugsTest`, the resend of T-48 | Sent Produce version 9 instead of 12 (T-48) | Was weaker. **Restored:** each history runs with both. With version 12, the renewed retry is expected to fail, and other records are refused at their first attempt |
| `RestartedSequenceTest` and `KnownConversionBugsTest`, the first batch without a fingerprint | The refused client is franz-go (T-56) | **Weaker** for an unrecognized client, whose case is expected to fail again. Its true retry must now be confirmed |
| `ProduceTest.defersABatchOfLibrdkafkaAfterAGap` | Replaced by a case of `KnownCompatibilityBugsTest` when its fix was undone (T-57) | **Weaker** than with the fix: the deferral is now expected to fail |
| `CommitOrderTest.refusesALoweringCommitOnAnyConnectionOfAPool` | Its client counts as retrying (T-70) | **Weaker** for Sarama and clients without ApiVersions, whose commit is now held. kafka-go counts as retrying again |
| `DelayedRequestTest.clientsThatCommitOnceRewindAfterAMoveAndAfterAnotherClientsCommit` | kafka-go and an unknown name moved to a test that expects both refusals | **Weaker** than with the first fix of T-70, which was narrowed |
| `KnownReplicationBugsTest`, the case of D-55 | Replaced by `ProducerStateTest.storesNoRetryOfItsOwnUnverifiableBatchWithoutADescription`. It had erased the follower's disk and injected its state, so it lacked the follower's own later batch | Was weaker: an independent test reached the old history on real processes. **Restored** as the expected failure `ProducerStateTest.acceptsTheSuccessorOfADeletedBatchThatReplacedItsUnreplicatedOne` |
| `RecordCheck` | Counts a reordering that stock caused (C-12) | As strict for Towline, after two reviews each found an order that passed |
| `StockConversionTest` and `SecuredClusterTest`, the cases of D-49 and N-29 | Expected to fail since their fixes were undone | **Weaker** than with those fixes |
| `StockLeader`, the simulator's model | Ignores a BeginQuorumEpoch response with the top-level error BROKER_NOT_AVAILABLE, as stock does (Q-52) | Was weaker. **Narrowed** to that error, which `ForkCheck` sends on purpose. Any other response without a partition ends the simulation, although stock halts only at CLUSTER_AUTHORIZATION_FAILED |
| `DelayedRequestTest.clientsThatCommitOnceRewindAfterAMoveAndAfterAnotherClientsCommit` | Its Sarama clients fetched the offset before the move (T-70) | Was weaker. **Restored** when that fix was undone; the fix's two own tests were removed with it |
| `CoordinatorProbeTest`, `SuspicionExemptionTest` and `OutdatedLookupTest` | Added cases (T-7, T-77) | Stricter, by an independent check of groups. `OutdatedLookupTest` had lost its run without an authorizer, which is **restored** |
| `TransactionalOffsetsTest` and `CoordinatorHarness` | Helpers moved into the harness | As strict, by the same check. `writeMarker` followed later, unchanged |
| `ConsumerGroupTest.refusesOneTransactionOfAnExpiredMemberUnlessItHasFetchedOffsets` | The retry must be refused too, and the next commit follows a marker (T-84) | Stricter, by an independent check |
| `RestartedSequenceTest.confirmsTheRetryOfADeletedBatchOnceItsClientHasRenewedTheTimestamp` | An election removed the leader's checksums (T-48) | Was narrower. **Restored:** it runs with and without the election |
| `VerifiedReadTest.keepsTheBytesOfALeasedRegionThroughATruncation`; the expected failure of D-310 | Both now read through `FileLease.readChunk`, as the network does | They require an error instead of the former bytes, since no socket refers to the file any more |
| `LogStoreTest.savesTheStateDurablyDespiteAConcurrentPrefixDeletion`; the expected failures of D-152, D-650 and D-651 | The first was deleted with the method that it tested (T-48). The others moved to `FullVolumeTest` and `FullVolumeRecoveryTest` | They must pass. That of D-650 fills the volume before the power loss instead of after it, and adds a measurement. That of D-651 also runs the repair thread's task |
| The four tests of `RetryingDisk` in `FullVolumeTest`; `.acceptsNoMoreLogsThanItHasInodesFor` | The four were deleted with that class (D-1120), and D-152's expected failure is back. The last calls `allowsWrite` | They required the blocking that caused the outages. The last has the same assertions |
| The other cases of `RestartedSequenceTest` and `KnownCompatibilityBugsTest` that 8a2f26af and fef1b4dd changed | The same election; the recognized librdkafka's case of T-57 moved to `SequenceGapTest` | As strict, by an independent check of producers. The two cases of kafkajs no longer have the election |
| `RestartedSequenceTest.confirmsTheRetryOfADeletedBatchOfAClientThatMayBeKafkajs` | Replaced by a test that expects the refusal, when its fix was undone (T-72) | **Weaker** than with the fix, and as strict as before it: the confirmation is expected to fail |
| `StockObserverRecoveryTest`, `SecuredClusterTest`, `StockLeader` | Changed with the later fixes of Q-52 and N-29 | Stricter, by an independent check |
| `SelfSignedKeyStore` | Its certificate can issue others (N-29) | As strict, by the same check |
| `ReplicaExpansionTest` | After the second fix of M-19, `storesNoKeyInAClusterOfStockBrokers` passed without the check for a Towline broker, and no test showed that the cluster default blocks an expansion | Was weaker, by the same check. **Restored:** the first requires that neither mark is stored, and `expandsNoTopicInTheClusterDefault` shows the second |
| `LeaseGapTest` | The first test's lag fell from 3 s to 0.9 s when the unbounded wait was removed (R-61) | **Weaker** than with the first fix, by an independent check: the former history is expected to fail |
| `PlantedTransactionBugTest` | The patch of a truncated marker follows the code (D-48) | As strict, by an independent check |
| `StockConversionTest`, `KnownConversionBugsTest` | The cases of D-49, D-45 and T-72 became regression tests or narrower expected failures | As strict, by an independent check |

## Regression tests that were run without their fix

| Commit | Test | Failure |
|---|---|---|
| 34f8b5dc (T-15) | `LaggingCoordinatorTest`, with a late leader | The transaction stays open |
| 1d3ae4e8 (T-7) | `OutdatedLookupTest` | The lookup is never refused |
| 1a34cbb3 (T-43) | `TransactionCoordinatorTest.abortsAtTheTimeoutAfterAStepOfOneClock` | An early abort in the four cases with a forward step |
| 25f29b56 (T-44) | `RestartedSequenceTest.refusesAnotherFirstBatchOfKafkaPython` | The batch is not refused |
| c5c7d2db (T-44) | `DelayedRequestTest.confirmsTheFirstRetryOfSaramaWithACustomClientId` | OUT_OF_ORDER_SEQUENCE_NUMBER |

## With the fixes of R-649 and D-661

These two changes have not had an independent check.

- `ReplicationTest.formerLeaderTruncatesBeforeItCountsOrExposesAnything` relied on a stalled follower that stayed in the ISR, which was R-649. Its controller is now unreachable, and its assertions are unchanged.
- `DiskBacklogTest.refusesAllPartitionsOfARequest` required the whole refusal in Produce 12. It now requires the partial one, and `delaysOldVersionsUpToABound` still requires the whole one in Produce 7.
