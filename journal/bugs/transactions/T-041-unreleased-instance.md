# T-41: a static member's replacement fails after a coordinator's move

- **Found by:** an independent test of clients, after a broker's pause.
- **Symptom:** a restarted static KIP-848 consumer got the fatal UNRELEASED_INSTANCE_ID.
- **Cause:** a client sends its leave once, and the former coordinator refused it. Stock fails alike after a restart, but moves nothing for a short pause.
- **Fix:** the error needs a heartbeat of the holder since the load. Until then, or until the holder's session expires, the join gets
  COORDINATOR_LOAD_IN_PROGRESS. That refusal is delayed by 250 ms: the Java client repeated it every 2 ms, also during a conversion.
- **Test:** `ConsumerGroupTest.refusesAReplacementRetriablyUntilTheStaticMemberReachesTheNewCoordinator`, `DelayedRequestTest.delaysTheRetriableRefusalOfAJoin`.
- **Cost:** directly after a move, a second consumer with a live member's instance id fails up to one heartbeat interval later.
- **Of the same kind:** a holder that crashes, or leaves without knowing its coordinator, after a heartbeat to the current one still causes the error, as KIP-848 specifies.
