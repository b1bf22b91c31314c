# Adapted reproductions

Some black-box cases of the bug list cannot pass as written, because a fix made Towline refuse, wait or use another procedure.
[adapted-reproductions.patch](adapted-reproductions.patch) changes them to assert that behavior, and that nothing is lost. It was written
independently of the fixes. Apply it to a copy of the directory of the reproduction scripts, which has `run-all`:

```sh
cp -a REPRODUCTION_DIRECTORY adapted && patch -d adapted -p1 <journal/checks/adapted-reproductions.patch
TOWLINE=LAUNCHER STOCK_KAFKA=STOCK_LAUNCHER adapted/run-all AREA/CASE
```

Each copy passes on this release. At 6cf777d1 it shows its bug, and passes with `CONTROL=1`.

| Case | Bug | Why the original cannot pass | What the copy asserts | At 6cf777d1 | Project test |
|---|---|---|---|---|---|
| `guards/replaced-scram-password` | N-3 | The controller closes the connection | No login before the catch-up. After it, only the new password works | The old password logs in | `ClusterSecurityTest.usesNoCredentialBeforeItHasCaughtUp` |
| `leads/prepended-directory-loses-metadata` | D-2 | `format` refuses | `format` and `server` refuse and name `metadata.log.dir`. With that key, the metadata is intact | Empty cluster | `NodeDirectoriesTest.refusesAControllerWhoseMetadataDirectoryHasChanged` |
| `leads/marker-reaches-deleted-topic` | T-15 | The producer retries during the lag, which the script ends only after the commit | The lag ends after the commit or 4 s. The committed records are readable | A committed record is lost | `LaggingCoordinatorTest` |
| `operations/rollback-with-deleted-segment` | D-12 | `checkpoint` refuses | It names the partition, stock exits, and Towline then serves all records | 4,010 of 5,000 records | `StockConversionTest.keepsStockFromStartingOnALogThatLacksASegment` |
| `operations/stray-of-replicated-partition` | D-5 | The procedure now stops all replicas first | The former procedure leaves a stray and an error on each broker. The new one serves all records from them | No record remains on disk | `ManualDirectoryChangesTest.keepsARestoredDirectoryThatAnEmptyLeaderTruncates` |
| `operations/changed-host-names` | Q-20 | `--keep-leaders` is gone (U-3) | The same, without the option | No leader | `VoterAddressTest.forcedRecoveryChangesEveryAddressAfterPowerLoss` |
| `quorum/broker-counts-as-voter` | Q-3 | The broker fetches anonymously, so DescribeQuorum never shows it as caught up | `safe-to-stop` refuses, and the change is not acknowledged | An acknowledged change is lost | `RaftDriverTest.brokerWithIdOfVoterCompletesNoMajority` |
| `quorum/large-batch-deposes-leader` | Q-17 | Its proxy delivers no byte for 800 ms and then the whole frame, which equals a silent leader | The same, with 64 KiB chunks at the same rate | 8 attempts, 8 elections | `ReplicationTest.suspectsNoLeaderWhileItsResponseIsArriving` |
| `replication/raised-min-isr-with-stale-leader` | R-2 | The leader acknowledges nothing | Produce fails retriably, or its records remain. The earlier ones remain | 10 of 20 records | `ElectableReplicaTest.leaderThatHasMissedARaisedMinimumIsrCommitsNothingAfterAShrink` |
| `replication/directory-move-misses-tombstone` | D-7 | Compaction pauses during the move | Compaction removes the key and its tombstone after the move | The key returns | `TombstoneReplicationTest.keepsAKeyDeletedIfItsTombstoneExpiresDuringAMoveBetweenDirectories` |
| `replication/follower-read-redirect-loop` | R-20 | A follower applies no retention (R-15) | If it applies none, its link to the leader is cut, which causes the same two redirects. The consumer reads | No record in 30 s | `FollowerReadTest.leaderServesAConsumerThatReturnsAtTheOffsetOfItsRedirect` |
| `history/reassignment_loses_record` | R-1 | Two replicas keep a minimum ISR of 2 (R-7) | The new leader refuses `acks=all`, and diverges by `acks=1`. The acknowledged record remains. Only `lowered_minimum_loses_record` still lowers the minimum | An acknowledged record is lost | `ReassignmentTest.replicaCountsChangeNoTopicConfig`, `ElectableReplicaTest.deposedLeaderAcknowledgesNothingUnderALaterMinimumIsr` |
| `history/lagging_coordinator_loses_commit` | T-16 | The coordinator refuses during the lag | The errors are retriable. The retries find no old offset, and the commit stays | The old offset is returned, and the commit is lost | `LaggingCoordinatorTest`, `MetadataLagTest` |
| `history/directory_move_revives_records` | D-7 | It ignores the tombstone that still follows the deleted value | No read has the aborted record, or the value without its tombstone. Compaction then removes both | Both records return | As for `directory-move-misses-tombstone`, which covers only the key |
| `suspected/restored-before-addition`, `restored-before-removal`, `restored-with-holder-running` | Q-6 | The addition does not commit on two of four previous voters | It times out, and commits with a third one, which then fails. The next commit, on the original three nodes, survives the restore | The commit is lost | `RebootTest.volumesRestoredToBeforeAnAdditionLoseNoCommit` |
| `suspected/restored-standalone-after-power-loss` | Q-4 | A sole voter with one bootstrap server adds no voter | The refusal. The list is extended for the growth, and restored with the volume. The commit survives | The commit is lost | `DynamicRecoveryTest.volumeRestoredToSoleVoterLosesNoCommitAfterPowerLoss` |
| `suspected/restored-standalone-voter` | Q-4 | The same | The refusal. The list stays extended, and the cut-off copy does not lead | Two leaders, and a lost commit | `DynamicRecoveryTest.soleVoterWithoutOtherBootstrapServersAddsNoVoter` |
| `suspected/crash-between-epoch-writes` | D-20 | The registration file has moved (R-26), and the order of the writes has changed | The partition gets a leader after a kill at either directory's write | No leader | `LogDirectoriesTest.keepsACleanEpochWheneverAStartIsKilled` |
| `replication/follower-stuck-after-delete-records` | R-14 | The partition waits for a leader that stopped cleanly with an `acks=1` backlog (R-31) | The same, after a kill. This row was not reviewed, and its control was not run | It never rejoins | See its bug file |

**Too weak:** `coordinators/deposed-coordinator-heartbeat` judges only its last sample, which hid a part of T-7. Read all of its samples.

**Still fails:** `restored-standalone-voter` with `RESTORE_PROPERTIES=1`, which also restores the list with one bootstrap server. That is the
open part of [Q-4](../bugs/quorum/Q-004-restored-standalone-voter.md). In that run, the copy and the majority both still led 20 s after the links had healed.
