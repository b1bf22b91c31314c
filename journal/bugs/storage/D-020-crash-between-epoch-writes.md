# D-20: a kill between two directories' epoch writes counted as a lost disk

**Found by:** an independent test of suspected bugs.

**Symptom:** An intact broker left the ELR, and its partition stayed offline.

**Cause:** Directories with different epochs look like one that was restored.

**Fix:** All directories but the first store both epochs, and the first one's write decides. A start that finds the previous epoch in any
directory returns to it, if the others still allow that, and repeats the pending registration.

**Test:** `LogDirectoriesTest.keepsACleanEpochWheneverAStartIsKilled`.

**Cost:** One more checkpoint write for each further directory at start-up, and a trailing field in the checkpoint.
