# Q-47: a former sole voter leads alone after a zeroed sector

- **Found by:** an independent check of the fix of [Q-44](Q-044-former-sole-voter-exits.md). 0.2.0 does the same.
- **Symptom:** A voter of three rebooted with a zeroed sector from its time alone, while its peers were absent. After `towline quorum trust`, or with only itself as a
  bootstrap server, it led on the shortened log, and acknowledged configs were lost.
- **Cause:** `DirectoryLoader` ignored the proof of the loss if a later voter set had committed, so the log counted as intact.
- **Fix:** A log that makes this node the only voter is damaged if it ends before either stored mark. The later mark only decides between the exit and a repair from peers.
- **Test:** `DamagedDiskTest.isolatedFormerSoleVoterDoesNotLeadAfterAZeroedSector`.
- **Cost:** That voter waits for a leader, or for `towline quorum recover`.
- **Same kind:** A sector between the last `towline-sole-voter-commit` and the growth, which `towline-commit-point` now covers (the test's first row).
