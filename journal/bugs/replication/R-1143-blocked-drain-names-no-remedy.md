# R-1143: The message of a drain that one volume blocks names no remedy

- **Found by:** an independent test of the balancer fixes.
- **Symptom:** The only destination had volumes at 1% and 78%, and `broker drain` asked for "another running broker with free space".
- **Cause:** A replica must fit on each volume of its new broker, which only the manual said.
- **Fix:** The messages of a blocked drain, rebuild and change of the replication factor name that rule and `cordoned.log.dirs`. The rule is unchanged.
- **Cost:** The sentence also appears if no volume is the cause, because the status has only a count for each kind of move.
- **Test:** `BalanceTextTest.namesTheRemedyForAVolumeThatBlocksACopy`
