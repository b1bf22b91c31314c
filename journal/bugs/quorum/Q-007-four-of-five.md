# Q-7: four rebooted voters of five elect without the fifth

- **Found by:** an independent test of suspected limits.
- **Symptom:** With two restored volumes among the four, a commit was lost.
- **Cause:** `QuorumIntersection` assumed that at most one log without a witness is an old copy.
- **Fix:** The assumption is gone. A survey needs every voter, or a current one in every majority. That rule now also applies to log ends.
- **Test:** `RebootTest.twoRestoredVolumesLoseNoCommitAfterPowerLossOfAll`.
- **Cost:** After a power loss of all, five voters with witnesses in memory need all five, or `towline quorum trust`.
- **Same kind:** `quorum trust`, and formatting the absent voter, make the same assumption on the operator's word.
