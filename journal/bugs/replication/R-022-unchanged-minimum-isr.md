# R-22: Setting the minimum ISR to its current value keeps a partition offline

- **Found by:** an independent test of replication
- **Symptom:** Both eligible replicas returned, and the partition waited for the third.
- **Cause:** Every ConfigRecord of the key cleared the ELR.
- **Fix:** Only a change of a topic's effective value does, unless a new default affects the ELRs of over 1,000 topics.
  A leaderless partition keeps its members in any case ([R-38](R-038-minimum-change-during-outage.md)).
- **Test:** `MinIsrChangeTest.unchangedMinimumKeepsTheElr`, `.formerElrOfALeaderlessPartitionSufficesForAComparison`
- **Cost:** None.
