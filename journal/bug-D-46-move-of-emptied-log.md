# D-46: a crash during the move of an emptied log lost its producers (partly open)

- **Found by:** an independent test of histories, as a lead. It reproduces in the simulator.
- **Symptom:** after the restart, the retry of a deleted batch was stored again.
- **Cause:** the source and the target were both empty at the same offset, so the order of `log.dirs` chose between them. A target gets the producers only at the switch.
- **Fix:** of two otherwise equal logs, the one with more producer state is kept.
- **Test:** `ReplicaMovesTest.keepsTheProducersOfAnEmptiedLogAfterACrashBeforeTheSwitch`.
- **Open:** an independent test of this fix killed the broker just after the switch. In 11 of 37 kills, the retry of a deleted batch was stored again, also if the log was not empty.
  By reading, the target's start state is only queued and raises no version, so `ReplicaMoves.finishWhenDurable` deletes the source too early. Waiting for a later commit of the target's
  store has not been tried. Expected to fail: `KnownBugsTest`, case `crash-at-end-of-move`.
