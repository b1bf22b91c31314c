# C-4: the simulated operator hid stalls of dynamic quorums

- **Found by:** a review of the checks.
- **Symptom:** Seeds passed although intact voters elected nobody (Q-19).
- **Cause:** `RecoveryOperator` forced a recovery of any leaderless dynamic quorum.
- **Fix:** It does so only if a voter has lost its log or its directory.
- **Test:** `QuorumScenarioTest`, `DiskLossScenarioTest`.
- **Cost:** None.
- **Same kind:** None found.
