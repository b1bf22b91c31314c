# T-685: a retried share acknowledgement is refused although it took effect

- **Found by:** reading the code.
- **Symptom:** an acknowledgement whose first response was lost or was an error gets INVALID_RECORD_STATE, although the record is accepted. No client was run against it.
- **Cause:** `PendingAcknowledgements` returns COORDINATOR_NOT_AVAILABLE after 15 s while the write continues. The retry then finds a record that its member no longer holds.
- **Fix:** a share partition remembers a member's last four acknowledgements that timed out. It does not apply their retry again, and answers it once the first is stored.
- **Rejected:** accepting any repetition. A renewal or release would then succeed after the lock's expiry. A lost response needs no rule: its connection ends the session, and the Java client reports an error without a retry.
- **Test:** `ShareLeaderStateTest.acceptsTheRetryOfAnAcknowledgementThatTookEffect`, which now has the timeout. Its first version repeated an acknowledgement that had succeeded, and that still fails.
- **On real processes,** the share coordinator was paused for 19 s during a Java consumer's `commitSync`. That gave InvalidRecordStateException before the fix, and succeeded after it (one run each).
