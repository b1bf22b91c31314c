# Q-19: no leader after a power loss during or after a voter change

- **Found by:** an independent test of suspected limits.
- **Symptom:** Every disk was intact, and the quorum waited for an operator.
- **Cause:** A voter could not survey a voter set that only another log named. A quorum of two waited for every bootstrap server, a removed
  one included.
- **Fix:** The survey of Q-6. A quorum of two tolerates one absent bootstrap server, because both its voters have any committed addition.
  That is false for a disk without `towline-commit-point`, from the time of stock or 0.2.0, so such a voter still waits.
- **Test:** `DynamicRecoveryTest.resumesAfterPowerLossDuringVoterChange` and `.twoVotersResumeWithoutTheRemovedThird`.
- **Cost:** None.
- **Same kind:** A dynamic quorum still waits if a stock voter has the longest log, since stock does not report its voters.
