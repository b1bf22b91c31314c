# Q-640: after many deletions, a silent broker was neither suspected nor fenced

- **Found by:** an independent test of large clusters.
- **Symptom:** After 120,000 topics were deleted, a paused broker kept its leaderships for 38 to 41 s, where 0.6 s is promised. It was 5.8 s after 50,000, and over 150 s after 200,000.
- **Cause:** Each step of `NameReuseBarrier.removeTombstones` parsed every tombstone and removed 500, which took up to 0.8 s. A step over 300 ms counted as a pause of the controller, so `ControllerHealth` allowed no suspicion, and `BrokerFencing.checkLeases` extended every session.
- **Fix:** A step visits at most 500 tombstones from a cursor, and one without progress ends the period. A gap of up to a third of a session extends none if a heartbeat was read meanwhile, and a broker that misses two rounds of the others is suspected ([decision](../../decisions/controller/bounded-steps.md)). The case now takes 0.7 s, and 9.1 s until the fence.
- **Cost:** Each 500 blocked tombstones delay the removal of the others by a second. No creation waits for that.
- **Test:** `TombstoneCleanupTest`, `StepCostTest.cleanupAfterManyDeletions`, `BrokerLifecycleTest.fencesASilentBrokerBetweenLongSteps` and `FailureDetectorTest.suspectsABrokerThatIsSilentAfterTwoLongSteps`.
