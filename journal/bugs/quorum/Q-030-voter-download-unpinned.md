# Q-30: retention deletes the snapshot that a voter is downloading

- **Found by:** a check of the leads from an independent test of the quorum.
- **Symptom:** The download restarted at every new snapshot, so a slow one need never end.
- **Cause:** Only an observer's chunks pinned their snapshot.
- **Fix:** A voter's chunks do too.
- **Test:** `RaftDriverTest.retentionKeepsTheSnapshotThatAVoterIsDownloading`.
- **Cost:** The leader keeps one more snapshot, and its log, meanwhile.
