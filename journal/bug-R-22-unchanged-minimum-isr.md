# R-22: Setting the minimum ISR to its current value keeps a partition offline

- **Found by:** an independent test of replication
- **Symptom:** Both eligible replicas returned, and the partition waited for the third.
- **Cause:** Every ConfigRecord of the key cleared the ELR.
- **Fix:** Only a change of the effective value does. The former members of a leaderless partition then still count as complete in a
  comparison.
- **Test:** `MinIsrChangeTest.unchangedMinimumKeepsTheElr`, `.formerElrOfALeaderlessPartitionSufficesForAComparison`
- **Cost:** None.
