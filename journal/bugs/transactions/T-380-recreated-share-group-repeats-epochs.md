# T-380: a re-created share group repeats its state epochs

- **Found by:** an independent test of share groups, and one of memory budgets.
- **Symptom:** after a group was deleted and reset to 0, a former member's close or a delayed InitializeShareGroupState moved its start offset to 100. The group skipped 100 records.
- **Cause:** a new group's epoch started at 1, so the former group's requests had an equal or higher state epoch.
- **Fix:** a new group's epoch starts at the end offset of its coordinator's log. A share coordinator also fences the write of a leader that has not read the state since its initialization, which covers a stock group coordinator. See [the decision](../../decisions/coordinators/share-state-order.md).
- **Cost:** group and member epochs are large numbers. An unread state has the leader epoch -1, which stock and 0.4.0 load.
- **Test:** `ShareGroupTest.givesARecreatedGroupHigherStateEpochs`, `ShareStateTest.fencesALeaderThatHasNotReadTheStateOfARepeatedEpoch`, and the simulator's `group-states`.
