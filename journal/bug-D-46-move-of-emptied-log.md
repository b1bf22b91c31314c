# D-46: a crash during the move of an emptied log lost its producers

- **Found by:** an independent test of histories, as a lead. It reproduces in the simulator.
- **Symptom:** after the restart, the retry of a deleted batch was stored again.
- **Cause:** the source and the target were both empty at the same offset, so the order of `log.dirs` chose between them. A target gets the producers only at the switch.
- **Fix:** of two otherwise equal logs, the one with more producer state is kept.
- **Test:** `ReplicaMovesTest.keepsTheProducersOfAnEmptiedLogAfterACrashBeforeTheSwitch`.
