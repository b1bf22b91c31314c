# R-40: `safe-to-stop` counts a crashed broker that is restarting

- **Found by:** an independent test of operations
- **Symptom:** It said "Safe" while another replica's broker waited for its registration, and `acks=all` then failed.
- **Cause:** Since [R-17](R-017-safe-to-stop-with-hung-replica.md), a metadata fetch proved that a broker works. A new process fetches under the same id while its
  predecessor is still in the ISR.
- **Fix:** The broker must also answer ApiVersions on a registered listener, which stock and Towline open only once they
  are unfenced. The ISRs are read after that probe. An independent check showed that an accepted connection is not enough behind a router,
  nor is a TLS handshake behind a proxy that terminates it.
- **Test:** `SafeToStopTest`, `ListenerProbeTest`
- **Cost:** The command needs a route to one advertised listener of each other replica. It reads the metadata twice, and waits 3 s for a
  listener that does not respond. If every listener requires a client certificate, the command's file must have one that a listener accepts.
- **Second fix:** A request for a client certificate counted as an answer, and an independent check got "Safe" behind a proxy that makes that request.
  The command now asks such a listener with the credentials of its file (`ListenerProbeTest.tlsServerCountsOnlyIfItResponds`).
