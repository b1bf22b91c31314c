# Q-45: a sole voter's election is taken for a forced recovery

- **Found by:** a check of the fix of [Q-33](Q-033-flipped-bit-as-torn-tail.md) on real processes.
- **Symptom:** A voter of three rebooted with a log that ended just after an election from its time alone. It led at once, in the epoch of the real leader, and then halted as a fork.
  A restored copy does the same, and commits alone while it is cut off, although it lists every bootstrap server.
- **Cause:** `quorum recover` marks the chosen log with a LeaderChange that has one voter. A sole voter's election writes the same record, and a chosen log skips `SmallQuorumCheck`.
- **Fix:** That record does not count if it opens an epoch fewer than 1,000 after the previous one. Every release's recovery skips at least that many (`ForcedRecord.isIn`).
- **Test:** `DynamicRecoveryTest.copyThatEndsWithASoleVotersElectionIsNotTakenForAForcedRecovery`.
- **Cost:** None.
- **Same kind:** The other checks for a forced recovery already compare epochs.
