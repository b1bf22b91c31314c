# T-685: a retried share acknowledgement is refused although it took effect (open)

- **Found by:** reading the code.
- **Symptom:** an acknowledgement whose first response was lost or was an error gets INVALID_RECORD_STATE, although the record is accepted. No client was run against it.
- **Cause:** `PendingAcknowledgements` returns COORDINATOR_NOT_AVAILABLE after 15 s while the write continues. The retry then finds a record that its member no longer holds.
- **Left to try:** accept an acknowledgement that repeats the member's last one for that record. No fix has been attempted.
- **Expected to fail:** `ShareLeaderStateTest.acceptsTheRetryOfAnAcknowledgementThatTookEffect`.
