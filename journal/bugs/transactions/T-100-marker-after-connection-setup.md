# T-100: a superseded marker is sent after a slow connection setup

- **Found by:** a seeded run of the simulator's `shared-epochs` scenario. It was not reproduced on real processes.
- **Symptom:** below `transaction.version` 2, an aborted transaction was committed.
- **Cause:** `PeerClient` checks a marker's cancellation only before the connection is set up. A commit marker can therefore be sent after its retry has reached
  another leader. If the first leader is elected again, the marker commits the producer's next transaction.
- **Open:** no test is expected to fail yet. Left to try: check the cancellation again in `ClientConnection.releaseHeldCalls`. That cannot recall a marker that the
  network delays after it was written. The simulator transmits the setup and the first request as one message, so it must separate them to show the difference.
