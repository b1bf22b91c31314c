# T-385: a share group skips the records that replace lost ones

- **Found by:** an independent test of the lifecycle.
- **Symptom:** after the disk of a topic's only replica was replaced, a share group skipped as many new records as the partition had. An unclean election did the same.
- **Cause:** the leader accepted any stored start offset.
- **Fix:** a leader that loads a position beyond its log's end, or beyond the start of an unclean epoch that is later than the state's, confirms its leadership and restarts the state where the stored leader epoch ends in its log (`FormerLogs`).
- **Cost:** a load after epoch 0 takes one more round trip. [T-540](T-540-restart-of-share-position.md) corrects the restart after a reset and after a leader's later epochs.
- **Test:** `ShareLeaderStateTest.deliversTheRecordsThatReplaceLostOnes` and `keepsAResetIntoTheCurrentEpochAfterACleanElection`.
- **Open, of the same kind:** a broker knows only the unclean elections since its start. If the group first fetches from a leader that has not seen the election, and the log has grown past the position, it skips those records.
  The log's epochs cannot decide that. Take a state with leader epoch 5 at offset 100, and a log whose epoch 6 starts at 50. Either epoch 6 lost 50 records, or one leader continued from epoch 5 to 6, as stock and 0.4.0 do without storing the new epoch.
  The second is plain use, in which a restart at 50 repeats confirmed records. A stock share coordinator's reset, which stores the epoch 0, is ambiguous in the same way. A fix needs the elections in durable storage, for which stock's records have no field.
  Expected to fail: `ShareLeaderStateTest.deliversTheRecordsThatReplaceLostOnesAfterARestart`.
- **Also open:** after two alternating unclean elections, the returned first leader delivered only the last 50 of its 100 records, as in 0.4.0. By reading, `FormerLogs.findValidEndOffset` ignores that the log lacks the stored epoch.
  No fix was attempted, and that case has no test of its own.
