# Q-21: strict replies block a dynamic quorum's recovery

- **Found by:** an independent test of the quorum.
- **Symptom:** Two rebooted voters never voted for the third.
- **Cause:** With `towline.quorum.strict.stock.replies`, a current voter did not describe its log to a probe.
- **Fix:** It always does. Stock sends no probe.
- **Test:** `DynamicRecoveryTest.strictRepliesDoNotBlockRecovery`.
- **Cost:** None.
- **Same kind:** None found.
