# T-10: a restarted coordinator applies delayed requests

- **Found by:** an independent check of client histories, and a test of its leads.
- **Symptom:** an EndTxn, OffsetCommit or InitProducerId whose retry had gone to another coordinator took effect after the leadership
  returned.
- **Cause:** the first load in a process trusted all connections, and a return trusted those opened since the resignation.
- **Fix:** every election above epoch 0 that does not continue this broker's leadership distrusts all older connections. See
  [delayed-requests.md](../../decisions/coordinators/delayed-requests.md).
- **Test:** `DelayedRequestTest.delayedCommitIsRefusedByACoordinatorThatHasNotSeenItsProducer`.
- **Cost:** after a move, one retry, reconnection or wait of 1 s for a client that was already connected to the new coordinator.
- **Of the same kind:** a sender that is new to a returning coordinator, which the same rule covers.
