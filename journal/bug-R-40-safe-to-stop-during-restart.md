# R-40: `safe-to-stop` counts a crashed broker that is restarting

- **Found by:** an independent test of operations
- **Symptom:** It said "Safe" while another replica's broker waited for its registration, and `acks=all` then failed.
- **Cause:** Since [R-17](bug-R-17-safe-to-stop-with-hung-replica.md), a metadata fetch proved that a broker works. A new process fetches under the same id while its
  predecessor is still in the ISR.
- **Fix:** The broker must also keep a TCP connection on a registered listener, which stock and Towline open only once they are unfenced.
  The ISRs are read after that probe.
- **Test:** `SafeToStopTest`
- **Cost:** The command needs a route to one advertised listener of each other replica. It takes 0.3 s and a second read of the metadata longer.
