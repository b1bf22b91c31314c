# T-100: a superseded marker is sent after a slow connection setup

- **Found by:** a seeded run of the simulator's `shared-epochs` scenario. It was not reproduced on real processes.
- **Symptom:** below `transaction.version` 2, an aborted transaction was committed.
- **Cause:** `PeerClient` checked a marker's cancellation only before the connection is set up. A commit marker could therefore be sent after its retry has reached
  another leader. If the first leader is elected again, the marker commits the producer's next transaction.
- **Fix:** `ClientConnection.releaseHeldCalls` checks the cancellation again after the handshake. A marker that is written thus has a connection that was accepted
  before its retry was sent, and `MarkerOrder` refuses it after a later election. The other markers of a dropped request are retried.
- **Tests:** `SenderTest.dropsARequestThatIsCancelledDuringConnectionSetup` and `PeerClientTest`.
- **A coordinator of 0.3.0** lacks that check. While such a broker is registered, a leader therefore refuses the first marker of every connection, and the coordinator retries it if it is
  still due (`MarkerOrderTest`). Doing so always would cost each connection a round trip and a backoff for nothing.
- **Open:** a stock leader applies a marker that the network delays after it was written, whoever sent it. No coordinator can prevent that: the marker has no field that the leader checks,
  and withholding the retry until the first copy is answered would block the transaction for as long as that leader is unreachable. A leader of 0.3.0 is unchanged too.
  Expected to fail: `KnownStockLeaderBugsTest`, with stock 4.4.0.
- **Simulator:** it transmits the setup and the first request as one message, and makes the same check when that arrives. A second seed with the symptom passed with that check.
