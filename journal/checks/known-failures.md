# Known failures and their tests

Failures that consensus systems and Kafka-compatible brokers have had in the field, and those that Towline's design
invites. A source is the public report that the test's comment cites.

## Quorum

| Failure | Source | Test |
|---|---|---|
| A new leader commits an older epoch's records | KAFKA-12619 | raft `ReplicationTest.doesNotCommitEarlierEpochBeforeItsOwnRecord` |
| Only brokers reach the leader | KAFKA-15489 | `ElectionTest.leaderThatOnlyObserversReachResigns`, `.snapshotDownloadCountsAsContactForCheckQuorum` |
| A leader restarts in its epoch | KAFKA-17333 | `ElectionTest.restartedLeaderDoesNotResumeItsEpoch` |
| The leader removes itself | KAFKA-16530, KAFKA-16531, KAFKA-17608 | `VoterChangeTest.leaderThatRemovesItselfHandsOverAndObserves`, `.removedLeaderCountsNeitherForCommitNorForCheckQuorum` |
| A long poll expires during a state change | KAFKA-15100 | raft `ReplicationTest.answersExpiringFetchOnceFromOneState`, `.answersExpiringFetchOnceWhenLeadershipEnds` |
| A record is skipped or repeated after a snapshot | KAFKA-14618 | `LogFollowerTest.followerThatResumesFromASnapshotAppliesEachRecordOnce` |
| Power fails after a rename | KAFKA-15312 | `DamagedDiskTest.survivesPowerLossAfterEveryFileOperation` |
| `quorum-state` has an unknown version | KAFKA-15412 | `MetadataDirectoryTest.refusesUnknownQuorumStateVersionWithoutRewritingIt` |
| The Raft thread or the replay throws | KAFKA-14644, KAFKA-14275 | `DriverFaultTest.exceptionOnRaftThreadReachesUncaughtExceptionHandler`, `LogFollowerTest.failedReplayPropagatesAndPublishesNothingOfItsBatch`, `FailedReplayTest.processHaltsOnRecordThatItCannotReplay` |
| An idle quorum spins | KAFKA-17751 | `ElectionTest.idleQuorumWakesRarely` |
| A reformatted voter elects a lagging one | KAFKA-14205 | `LostDiskTest.rolledBackVoterDoesNotElectLaggingOne` |
| A majority is reformatted | | `LostMajorityTest`, `QuorumRecoveryTest.restoresStaticQuorumWithReformattedVoters` |
| Peer names resolve late, or to new addresses | strimzi-kafka-operator#12760 | `NameResolutionTest.quorumFormsOnceNamesResolveAndFollowsChangedAddress`, `MonitoringTest.isLiveButNotReadyWithoutAQuorum` |
| Nodes disagree about the voter set | bitnami/charts#20403 | raft `ReplicationTest.leaderIgnoresElectionOfNodeOutsideStaticVoterSet` |
| A follower loses only the leader, one way or both | Cloudflare, 2020-11-02 | `ElectionTest.followerThatLosesOnlyLeaderForcesNoElection` |
| A sync fails, the disk fills, a bit flips, a write is torn | | `LogCrashTest`, `DamagedDiskTest` |
| The leader's link is slow or lossy, or the brokers cannot reach it | | `SlowLeaderTest.impairedLeaderHandsOverOnce`, `SlowLeaderTest.equallyImpairedVotersKeepTheLeader`, `SlowControllerTest.leaderWithSlowLinkOrWithoutBrokersHandsOver` |
| The leader's disk stalls | | `ElectionTest.leaderWithStalledDiskKeepsCommittingAndHandsOver`, `DriverFaultTest.leaderWithStalledDiskCommitsOnFollowersAndHandsOver`, `StalledDiskTest.stalledLeaderStopsNoCommitAndFencesNoBroker` |
| A snapshot is superseded during downloads; an observer never reads | | `RaftDriverTest.threeHundredDownloadsFinishAfterTheirSnapshotIsSuperseded`, `DriverFaultTest.observerThatNeverReadsDelaysNobody`, `ServerTest.stopsHandlingRequestsOfAClientThatDoesNotRead` |
| The wall clock jumps | | `ElectionTest.wallClockJumpCausesNoElection`, `BrokerLifecycleTest.wallClockJumpFencesNobody` |
| Followers refuse the successor of a resigned leader | KAFKA-20895 | `ElectionTest.successorSkipsPreVoteAfterCleanShutdown`, `.electsLeaderAfterHandoverToStock` |
| The log changes under a Fetch response in flight | KAFKA-18723 | raft `ReplicationTest.storesNoBatchAboveEpochOfItsRequest`, `LogTest.keepsReturnedBytesUnchangedAcrossTruncation` |
| A leader demands truncation below the high watermark | KAFKA-12460 | raft `ReplicationTest.haltsInsteadOfTruncatingCommittedRecords` |
| Every voter's address changes | KAFKA-20427 | `QuorumRecoveryTest.restoresDynamicQuorumAfterEveryAddressChanged` |
| A rolling restart trusts an open port | adobe/koperator#310 | `LostDiskTest.restartedVoterIsNotCaughtUpUntilItHoldsCommittedLog` |

## A voter with an old or empty disk

Histories that simpler recovery rules get wrong. All tests are in `LostDiskTest`.

| History | Test |
|---|---|
| The voter fetches from a deposed leader, which then commits | `wipedVoterDoesNotAcknowledgeDeposedLeader` |
| It votes a second time in one epoch | `wipedVoterDoesNotVoteAgainWhileCandidacyIsOpen` |
| A restored `quorum-state` resumes a candidacy | `restoredCandidacyIsNotResumed` |
| Two recovering voters count each other's answers | `recoveringVotersDoNotCountEachOthersAnswers` |
| The leader commits on the offset that it remembers for the voter | `wipedVoterAbstainsUntilItHasLeadersWholeLog` |

## Storage

| Failure | Source | Test |
|---|---|---|
| Retention passes the snapshot; the only snapshot is deleted | KAFKA-14238, KAFKA-14240 | `MetadataDirectoryTest.retentionKeepsLatestSnapshotAndLogAfterIt`, `.neverLoadsTrimmedLogWithoutSnapshot` |
| A snapshot is due inside a transaction | KAFKA-17713 | `LogFollowerTest.snapshotWaitsForABatchBoundaryOutsideTheTransaction` |
| One voter's file is damaged or cut | Jepsen, NATS 2.12.1 | `DamagedDiskTest.damagedVoterIsRepairedFromPeers` |
| The only live copy of a committed record is damaged | Protocol-Aware Recovery | `DamagedDiskTest.corruptedHolderDoesNotFormMajorityWithLaggingVoters` |
| A sync fails, and a later one succeeds | Can Applications Recover from fsync Failures? | `DamagedDiskTest.failedSyncIsNeverAcknowledgedEvenAfterRestart` |
| A crash separates an applied offset from its state | etcd, SetConsistentIndex | `DamagedDiskTest.survivesPowerLossAfterEveryFileOperation` |

## Controller

| Failure | Source | Test |
|---|---|---|
| The controller is blocked for longer than a lease | KAFKA-15019, KAFKA-17793 | `BrokerLifecycleTest.fencesNobodyForTimeThatTheControllerLost` |
| The leader dies with heartbeats in flight | KAFKA-14392, KAFKA-19294 | `ActiveControllerChannelTest.leavesASilentLeaderAsSoonAsAnotherIsElected` |
| A broker starts on a log that is never idle | KAFKA-13959 | `BrokerLifecycleTest.unfencesAtTheOffsetOfTheRegistrationWhileTheLogGrows` |
| A controlled shutdown on a busy log never ends | KAFKA-14292 | `BrokerLifecycleTest.controlledShutdownWaitsForOneFixedOffsetAndThenReleasesTheLease` |
| A request exceeds one batch | KAFKA-14204 | `ControllerEngineTest.refusesAnAtomicOperationThatExceedsOneBatch`, `.splitsALargeFencingAndRepeatsItIfOnlyAPrefixCommits` |
| AlterPartition has a later epoch than the controller | KAFKA-14154 | `AlterPartitionTest.epochAheadOfTheControllersMeansNotController` |
| AlterPartition adds a fenced replica | KAFKA-13916 | `AlterPartitionTest.refusesFencedShuttingDownAndRestartedMembers` |
| A reassignment completes without a kept replica | KAFKA-15665 | `ReassignmentTest.waitsForAKeptReplicaBeforeItDropsAnInSyncOne` |
| Placement forgets brokers after a failover | KAFKA-13841 | `TopicAdministrationTest.placesReplicasOnRegisteredBrokersThatHaveBeenSilentSinceAFailover` |
| A repeated registration fences the broker | KAFKA-16757 | `BrokerLifecycleTest.repeatedRegistrationKeepsItsEpochAndStaysUnfenced` |
| ACL filters or prefixes overlap | KAFKA-13892, KAFKA-14265 | `AdminHandlersTest.aclThatSeveralFiltersMatchIsRemovedOnce`, `StandardAuthorizerTest.appliesEveryPrefixAndLetsADenialWin` |
| A request arrives before the ACLs are loaded | KAFKA-13649 | `StandardAuthorizerTest.admitsOnlySuperUsersUntilTheAclsAreLoaded` |
| `validateOnly` writes a record | KAFKA-13324 | `AdminHandlersTest.validateOnlyWritesNoRecord`, `.incrementalConfigChangeIsWrittenUnlessValidateOnly`, `.featureUpdateIsWrittenUnlessValidateOnly`, `TopicAdministrationTest.validateOnlyGivesTheSameAnswerWithoutRecords` |
| A snapshot has a field newer than its `metadata.version` | KAFKA-16583 | `RecordFramingTest.snapshotAfterReassignmentHoldsNoFieldNewerThanItsMetadataVersion` |

## Broker and clients

| Failure | Source | Test |
|---|---|---|
| A topic is deleted and created again | KAFKA-17190 | simulator `ReplicationTest.servesNoOldRecordUnderARecreatedTopic`, `.followerBacksOffFromADeletedTopicAndThenStopsFetching` |
| A large metadata change delays heartbeats | KAFKA-19586 | `HeartbeatsTest.continuesWhileAChangeIsAppliedAndReportsItOnlyAfterwards` |
| Producers retry while leaders change, pause and crash | Jepsen, Bufstream 0.1.0 and Redpanda 21.10.1 | `RandomFaultTest.keepsEveryGuaranteeUnderRandomFaults`, `ProduceTest.retryGetsItsOriginalOffsetFromTheNextLeader` |
| A client skips negotiation; old librdkafka needs Produce 0 listed | sarama#3158, KAFKA-18659 | `BrokerDifferentialTest.answersAsStockDoes` |
| Metadata has a null or an empty topic list | kafkajs#1184 | The same |
| OffsetCommit has null metadata | librdkafka#577 | `OffsetsTest.answersNeitherACommitNorAFetchBeforeTheRecordIsCommitted` |
| All brokers lose power | | simulator `ReplicationTest.keepsAcknowledgedRecordsWhenAllBrokersLosePower` |
| The ISR shrinks to a leader that then loses its disk | | simulator `ReplicationTest.acknowledgesNothingWhileTheLeaderIsAloneInTheIsr`, `LeaderElectionTest.lastLeaderThatLostItsDiskIsNotElected` |
| A former leader gets a diverging epoch and a higher high watermark | KAFKA-14704, KAFKA-13141 | simulator `ReplicationTest.formerLeaderTruncatesBeforeItCountsOrExposesAnything` |
| A Fetch response has null records, or lists a topic twice | KAFKA-18646, sarama#1905 | `FetchTest.listsATopicOnceAndNeverSendsNullRecords` |
| ApiVersions is newer than the server | franz-go#1011 | `ServerTest.answersATooNewApiVersionsInVersionZero` |

## The tests of each guarantee

*Harness* names a rule of the [fault harness](../../docs/design/fault-harness.md).

| [Guarantee](../../docs/reference/guarantees.md) | Checked by |
|---|---|
| Durable metadata | Harness: `acknowledged change survives`, `one committed log`, `committed log is never revoked`. `QuorumScenarioTest` |
| One leader | Harness: `one leader per epoch`, `no commit by a deposed leader`. `PausedVoterTest` |
| Prefix | Harness: `broker view has no gap`, `broker view is committed`, `broker view only grows`, `observer log has no gap`, `observers get committed records only` |
| No wrong answer | Harness: `linearizable metadata`, `request takes effect at most once`, `topic creation needs only one live broker`, `no fatal error`. `ControllerEngineTest`, `VoterChangeTest` |
| Records survive | Harness: `acknowledged record survives`. `ClusterScenarioTest` |
| Once and in order | Harness: `one offset per record`, `one record per offset`, `producer order`, `reader order`, `only sent records are read`, `retry is stored once`. `LateRetryTest`, `ProducerStateTest`, `DeposedLeaderTest` |
| No outdated answer | Harness: `end offset is current`, `acknowledged offset is in range`, `no sequence error`, `end offset only grows`, `one partition leader per epoch`. `LeadershipConfirmationTest`, `DeposedLeaderTest`, `ClusterScenarioTest` |
| Follower reads | Harness with `FOLLOWER_READS`. `FollowerReadTest`, `RackAwareConsumerTest` |
| Compaction and retention | Harness: `acknowledged record survives`, `deleted key stays deleted`, `retention removes only expired records`. `CompactorTest`, `CompactedReplicationTest`, `TombstoneReplicationTest`, `SegmentRepairTest` |
| Data that a broker cannot place | `ManualDirectoryChangesTest`, `DataDirectoryTest` |
| Committed offsets | Harness: `read returns the latest write`. `GroupDurabilityTest`, `GroupReadTest`, `DelayedRequestTest`, `TransactionTakeoverTest` |
| Transactions | Harness: `a transaction is atomic`, `no aborted read`, `a fenced producer commits nothing`, `no hanging transaction`. `TransactionStateTest`, `TransactionalAppendTest`, `ClusterScenarioTest`, `PlantedTransactionBugTest`, `DelayedRequestTest`, `TransactionTest`, `ExactlyOnceStreamsTest` |
| Reassignments | Harness: `read returns the latest write`, `recovery`. `ReassignmentTest`, `ReplicaExpansionTest` |
| A voter's lost disk | Harness: wipes, rollbacks and deleted witnesses. `VoterVolumeTest`, `RecoverySearchTest`, `RebootTest`, `ForgottenVoteTest`, `LostDiskTest`, `LostMajorityTest`, `DamagedDiskTest` |
| A broker's lost disk | Harness: wipes and rollbacks, also on stock brokers. `LeaderlessPartitionTest`, `LogComparisonTest`, `ClusterScenarioTest`, `LogStoreCrashTest` |
| Old metadata | `RestoredMetadataTest` |
| A paused voter | `PausedVoterTest`, `StalledVoterTest` |
| A lagging broker | `LaggingBrokerTest`, with a Towline and a stock broker |
| Loss of all brokers | `LeaderlessPartitionTest`, `DivergedLogsTest`, `ClusterScenarioTest` |
| A silent or slow broker | `SilentBrokerTest`, `FailureDetectorTest`, `SlowFollowerTest` |
| The end of faults | Harness: `recovery` |
| At most once | `ForwardedChangeTest`, `ClusterScenarioTest` |
| A disk loses records together with the power | `OutdatedWitnessTest`, `DiskLossScenarioTest` |

CI runs `PausedVoterTest` and `LaggingBrokerTest` with 2 pauses and 1 million records. At full size:

```sh
./build -pl system-tests -am package -Dtest=PausedVoterTest,LaggingBrokerTest -DpauseCount=20 -DlagRecordCount=3000000
```

## Comparisons with stock

`ControllerDifferentialTest` sends the same seeded requests and broker events, valid and invalid, to a stock
controller process and a Towline one, starting at `metadata.version` 7, 14, 21 and 33. After each request the
responses and the metadata must be equal, apart from random ids, offsets, times and message text. It avoids
the [deliberate differences](../../docs/reference/compatibility.md#deliberate-differences), and only validates random placement. Stock's classes then replay Towline's log and
snapshots to the same records, and a stock controller starts on those files. For other or longer sequences:

```
./build -pl system-tests -am package -Dtest=ControllerDifferentialTest \
  -Ddifferential.seed=2 -Ddifferential.steps=5000
```

| Test | What it compares with stock 4.4.0 |
|---|---|
| `BrokerDifferentialTest` | Over 500 broker replies. Only the Metadata, Produce and DescribeConfigs replies in the table of differences may differ |
| `ConfigComparisonTest` | Config keys, synonyms, types, ranges and dynamic-update rules, with the definitions in the JAR files of 4.4.0, 4.0.2 and 3.9.1 |
| `GroupDifferentialTest` | The replies of the group coordinator |
| `RecordedRequestsTest`, `RecordedResponsesTest` | The bytes of [captured](../../fixtures/README.md) quorum frames |
| `BrokerFixtureTest` | The bytes of a controller's captured replies to SASL and broker requests, errors included |
