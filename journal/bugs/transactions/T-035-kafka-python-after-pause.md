# T-35: a broker's pause hangs kafka-python producers that commit offsets

- **Found by:** an independent test of clients.
- **Symptom:** after a pause of 2 s, the producers whose group coordinator was on that broker blocked for ever.
- **Cause:** the suspicion moved the coordinator, and kafka-python 2.3.0 hangs after any error of TxnOffsetCommit.
- **Fix:** a broker that has served such a commit in the last 10 minutes is [not suspected](../../../docs/operations/slow-brokers.md#exempt-brokers), so a pause
  moves no coordinator, as on stock. [T-33](T-033-kafkajs-after-leader-move.md) has the mechanism.
- **The earlier fix remains** for a coordinator that has moved anyway: after a fence, a restart, or 10 idle minutes. The preferred leader holds the
  request for up to [25 s](../../decisions/controller/leader-handover.md#which-moves-are-optional), until its leadership returns. Any other retriable error becomes a disconnect, after which the client finds the new
  coordinator. The disconnect alone was tried: the client then drops its request when the coordinator returns to a broker that has disconnected it.
- **Test:** `SuspicionExemptionTest`, `DelayedRequestTest.preferredCoordinatorHoldsKafkaPythonUntilItLeadsAgain` and `.formerCoordinatorDisconnectsKafkaPython`.
- **Cost:** all clients of that broker get stock's failover time, about 10 s. Every client that sends version 2 without ApiVersions has that effect.
- **Regression:** a test of clients found that the hold also stalled transactional Sarama for 30 s, which sends the same request and handles NOT_COORDINATOR.
  Its default client id now gets that error (`DelayedRequestTest.formerCoordinatorRedirectsSarama`). With another id it is still held, because kafka-python may have any id
  (expected to fail: `KnownKafkaPythonBugsTest.redirectsSaramaWithACustomClientId`).
- **Of the same kind:** the first limit was 25 s, but the readmission delay reaches 32 s at the fourth pause, and the client hung again. If a
  moved coordinator returns after the client's `request_timeout_ms`, the application now gets a fatal error and must create a new producer
  (expected to fail: `KnownKafkaPythonBugsTest`). The client still hangs if its coordinator moves back to a broker that has disconnected it.
  Forwarding the request was not built: it would need the broker's principal to have the client's ACLs, and would hide the client's
  connection from the [order of requests](../../decisions/coordinators/delayed-requests.md).
