# Q-43: a metadata snapshot erases committed records without a copy

- **Found by:** a review of every path that removes metadata or replicas, after [Q-40](Q-040-fork-with-snapshot.md).
- **Symptom:** a sole voter was restored, and wrote a snapshot beyond a running broker's offset. The broker installed it, and deleted a topic with acknowledged
  records. After `quorum recover`, a restarted node replaced its log and its snapshots with only an INFO line.
- **Cause:** a snapshot does not show from which log it descends, and the broker took the difference between two images for deletions.

| Path | Now | Test |
|---|---|---|
| A topic or partition vanishes through a snapshot | The broker keeps a stray, and logs an error | `LogDirectoriesTest.keepsTheFilesOfATopicThatVanishesThroughASnapshot` |
| The leader's log shows the sender's divergence, but it offered a snapshot | It reports the divergence first, so a node that knows of the commit halts with its log unchanged | `EarlySnapshotTest.leaderReportsADivergenceThatItsSnapshotWouldHide` |
| A truncation or a snapshot crosses a forced recovery | The node copies its files to `*.EPOCH.discarded`, and logs an error | `ReplicationTest.copiesItsLogBefore*`, `MetadataDirectoryTest.keepsTheCopyOfALogThatASnapshotHasReplaced` |
| A truncation or a snapshot is below the known commit point | It halted already ([Q-4](Q-004-restored-standalone-voter.md)) | |

- **Cost:** a topic that is really deleted while a running broker falls behind by a snapshot leaves a stray, as it does on a stopped broker. A node that needs
  a snapshot after `quorum recover` keeps a copy even if it has lost nothing.
- **No sign:** if the voters are the same, no recovery was forced, and the leader has deleted the divergence or is stock, the messages equal those of a normal catch-up,
  in which the snapshot is a compaction of the log. The node then keeps no copy of its metadata. Neither does a restarted node that truncates above its last snapshot: it does not know
  of the commit. Both need a quorum that has lost committed records, and the broker's partitions become strays in both.
