# Q-640: after many deletions, a silent broker is neither suspected nor fenced (open)

- **Found by:** an independent test of large clusters.
- **Symptom:** After 120,000 topics were deleted, a paused broker kept its leaderships for 38 to 41 s, where 0.6 s is promised. It was 5.8 s after 50,000, and over 150 s after 200,000.
- **Cause:** Each step of `NameReuseBarrier.removeTombstones` parses every tombstone and removes 500, which takes up to 0.8 s. A step over 300 ms counts as a pause of the controller, so `ControllerHealth` allows no suspicion, and `BrokerFencing.checkLeases` extends every session.
- **Fix, not built:** Inspect a bounded number of tombstones from a cursor, and extend no session across a gap after which other brokers' heartbeats were read.
- **Test:** `KnownStepCostBugsTest.workOfACleanupStepIsIndependentOfTheTombstoneCount` and `KnownStepCostBugsTest.fencesASilentBrokerBetweenLongSteps`, expected to fail.
