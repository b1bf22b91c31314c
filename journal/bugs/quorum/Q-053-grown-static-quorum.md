# Q-53: the first voter of a grown static quorum exited as the only voter

- **Found by:** an independent check of the fix of [Q-33](Q-033-flipped-bit-as-torn-tail.md), which caused it. No release has it.
- **Symptom:** After a flipped bit from its time alone, the node refused to start, although its peer had every record.
- **Cause:** A static quorum stores no `towline-commit-point`, so `towline-sole-voter-commit` stayed the latest mark and overrode the configured voters.
- **Fix:** Without a commit point, configured peers take precedence (`DirectoryLoader.reportDamage`).
- **Test:** `DamagedDiskTest.formerStaticSoleVoterIsRepairedFromPeers`.
- **Cost:** None.
- **Same kind:** The mark's other use, to detect a shortened log, holds for any voter set.
