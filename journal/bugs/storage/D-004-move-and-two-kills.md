# D-4: a move and two kills emptied all replicas

**Found by:** an independent test of storage.

**Symptom:** A broker was killed at the end of a move between directories and again during its next start. It then registered as clean with
an empty log.

**Cause:** The target was only in the write-ahead log and the deleted source still had its name, so `MovedLog` took the source for an
operator's move of the target. The target's directory dropped the log, and after the second kill the other made a stray of it.

**Fix:** The directory of a deleted log never counts as moved by hand. A real move by hand needs no order of the checkpoints: a kill between
them leaves a log that is adopted, or an empty one, and either makes the registration unclean.

**Test:** `ManualDirectoryChangesTest.keepsAPartitionThatTheBrokerMovedIfPowerFailsTwice`.

**Cost:** None.
