# Q-27: a stock broker keeps lost metadata after a restore (open)

- **Found by:** an independent test of the operator's procedures.
- **Symptom:** It was unfenced with discarded topics and leaders, and its partitions stayed offline.
- **Cause:** Inferred: it loads its own snapshot, which is later than the backup, and skips the new history's records at those offsets.
- **Fix:** None in the code. The runbook now removes the metadata log of every stock broker. Keeping such a broker fenced was not tried.
- **Test:** None.
- **Cost:** None.
- **Same kind:** None found.
