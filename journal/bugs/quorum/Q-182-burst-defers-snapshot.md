# Q-182: a broker replays 3 million records that were written in a burst

- **Found by:** the [third scale failure](../../measurements/release-0.4.0-one-machine.md#the-three-scale-failures-at-full-size) at 120,000 partitions. It passed at 40,000. Nothing is lost, and no answer is wrong.
- **Symptom:** A broker that returned right after 3 million records had been written fetched them from the log, although the guarantee names a snapshot.
- **Cause:** No snapshot covered them yet. From 50,000 partitions, `SnapshotScheduler` defers one until the bursts pause or the log has 160 MB, and then for up to 60 s more.
- **Fix:** A controller [writes a snapshot for such a broker](../../decisions/delivery/snapshot-serving.md#a-backlog-that-no-snapshot-covers), and gives it no records meanwhile.
- **Cost:** One snapshot on the leader, and one on the broker's follower, possibly within a burst. The broker waits for that write, or for 10 s if it fails.
- **Tests:** `CatchUpTest.brokerFarBehindGetsASnapshotThatNoNodeHasWritten` and `SnapshotRefreshTest`.
