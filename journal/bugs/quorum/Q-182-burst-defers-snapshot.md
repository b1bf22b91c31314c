# Q-182: a broker replays 3 million records that were written in a burst

- **Found by:** the [third scale failure](../../measurements/release-0.4.0-one-machine.md#the-three-scale-failures-at-full-size) at 120,000 partitions. It passes at 40,000. Nothing is lost, and no answer is wrong.
- **Symptom:** A broker that returned right after 3 million records had been written fetched them from the log, although the guarantee names a snapshot.
- **Cause:** By reading, no snapshot covered them yet. From 50,000 partitions, `SnapshotScheduler` defers one until the bursts pause or the log has 160 MB, and then for up to 60 s more. A broker that was down for a day finds one.
- **Not built:** A controller could write a deferred snapshot when a far-behind broker asks. That takes processor time from the burst which the deferral protects.
- **Expected to fail:** `LogFollowerTest.writesASnapshotWithinABurstOfThreeMillionRecords`.
