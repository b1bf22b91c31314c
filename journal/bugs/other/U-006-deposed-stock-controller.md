# U-6: A deposed stock controller confirms a deposed partition leader

- **Found by:** a review of the leadership confirmation
- **Symptom:** In a scripted test, the deposed leader listed an outdated end offset.
- **Cause:** A stock controller answers `ControllerProbe` from its own state, without a commit, until it resigns.
- **Fix:** Unless every registered controller is Towline, the broker first requests a producer id block, which needs a commit. The probe
  then reaches that controller or a successor.
- **Test:** `LeadershipConfirmationTest.deposedStockControllerProvesNothing`
- **Cost:** One metadata record, one round trip and 1,000 producer ids for each probe, in such a quorum and below `metadata.version` 3.7.
