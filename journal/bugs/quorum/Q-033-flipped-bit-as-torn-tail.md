# Q-33: a flipped bit is taken for a torn tail

- **Found by:** an independent test of client histories under faults.
- **Symptom:** A rebooted sole voter silently dropped every batch from the damaged one on, if that began in the last bytes of a sector.
- **Cause:** `TornTailDetector` took the leading zeros of the base offset for a sector that was never written.
- **Fix:** Such a fragment counts as written if it equals the expected base offset.
- **Test:** `LogTest.reportsAFlippedBitInABatchThatStartsAtTheEndOfASector`.
- **Cost:** None.
- **Found by the test of this fix:** The zeros with which a batch ends also looked blank in the next sector. Zeros before the preallocated fill now count
  as written, and up to three blank bytes must be able to explain the checksum (`LogTest.reportsAFlippedBitInABatchThatEndsWithZerosInASector`).
  Four or more zeros at the end of a file can explain any checksum.
- **Same kind:** Partition logs go by their recovery point, and the write-ahead log by later frames, so neither uses this rule.

## A zeroed sector (partly open)

A power loss can leave the same bytes, because the sectors of one write reach the disk in any order. So a rebooted sole voter dropped every later batch.

- **Fix:** A sole voter stores its commit point every minute, and at the first commit of an epoch or a voter set, in `towline-sole-voter-commit`, and refuses to start with a shorter log.
- **Test:** `DamagedDiskTest.soleVoterDetectsAZeroedSectorAfterAReboot`.
- **Cost:** One small file write a minute.
- **What remains:** A sector of the last minute before the stop. Covering it takes a second sync in every commit, which a witness on another device already offers. Whatever is
  written in the same sync can reach the disk without the sector.
- **Expected to fail:** `KnownQuorumBugsTest.soleVoterDetectsAZeroedSectorOfItsLastMinuteAfterAReboot`, and `KnownLogBugsTest` for the log alone.

## Damage before the last change of voters

- **Found by:** an independent test, which shrank three voters to one and zeroed a sector from before the removals.
- **Symptom:** The node cut the only copy of the log, kept it as `*.damaged` and waited for its former peers.
- **Cause:** `DirectoryLoader` took the voters from the cut log. The mark was also missing for a minute after a start or a change of voters.
- **Fix:** If a mark lies beyond the cut, the later of `towline-sole-voter-commit` and `towline-commit-point` tells whether the node is alone. A sole leader stores its mark at once, before the commit point.
- **Test:** `DamagedDiskTest.soleVoterThatOnceHadPeersRefusesAZeroedSector` and `.soleVoterDetectsAZeroedSectorOfItsPreviousRun`.
- **Cost:** One more file write for each election of a sole voter.
- **Same kind:** A former sole voter with healthy peers refused to start after a flipped bit, or after a restart during its repair
  (`.formerSoleVoterIsRepairedFromPeersAfterAFlippedBit`, `.formerSoleVoterResumesItsRepairAfterARestart`). Stock and 0.2.0 write no marks, so the marks miss a change of voters under them.
