# R-26: A restored backup with a pending registration is trusted

- **Found by:** an independent test that checked client histories
- **Symptom:** A broker on a backup from an interrupted start was elected without a comparison and truncated the intact replicas, or was
  fenced and unfenced without end.
- **Cause:** The backup held `towline-registration`, so the broker reused the incarnation id of the run after the backup, which every
  controller takes for a retry.
- **Fix:** The file is now beside the witness, outside the volume, and one in a log directory is deleted unread.
- **Test:** `InterruptedRegistrationTest`
- **Cost:** A reboot between a registration and its response makes the next start unclean, unless the witness is on another device.
