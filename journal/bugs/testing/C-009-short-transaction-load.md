# C-9: a fault run could end before its first aborted transaction

- **Found by:** a failure of `PlantedServerBugTest.catchesWrongOutcomesAndAMissingFence` on an overloaded machine. It repeats on three cores that are shared with six busy loops.
- **Symptom:** the planted commit of aborted transactions violated no rule.
- **Cause:** the load stopped with the last fault, however few transactions it had run.
- **Fix:** the load continues until each transactional id has committed, aborted, and tried a commit after its fencing. A run that does not get there fails.
- **Test:** that test, on those three cores.
- **Regression:** the longer load could hide a hanging transaction ([C-10](C-010-load-ends-hanging-transaction.md)).
- **Cost:** none for the product. The faults, seeds and assertions are unchanged.
