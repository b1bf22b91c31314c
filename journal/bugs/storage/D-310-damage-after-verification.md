# D-310: damage between a read's verification and its `sendfile` is sent

Stock verifies nothing before it sends.

- **Found by:** an independent test of storage, by reading.
- **Symptom:** if the kernel evicts a verified page before a slow reader receives it, and the device then returns other bytes without an error, those are sent.
- **Cause:** the broker never saw the bytes that `sendfile` read. librdkafka checks no checksum by default, and no checksum covers a base offset or a leader epoch.
- **Fix:** a lease keeps a CRC-32C of each 64 KiB that the read has verified. `LeasedRegion` reads each chunk again as the socket drains, and sends it only if it matches. Otherwise it closes the connection, and the next fetch finds the damage.
- **Cost:** 27 to 35% more CPU time for plaintext reads from segments, and 19 to 30% less throughput on one connection; see [the measurement](../../decisions/storage/reads-from-segments.md#verified-chunks-instead-of-sendfile). Reads from the cache and under TLS are unchanged.
- **Test:** `VerifiedReadTest.sendsNoChunkThatHasChangedSinceItsVerification`. On real processes, 12 bytes of a segment were overwritten while a response of 4 MB waited for its reader. They arrived in 3 of 3 runs before, and in none afterwards.
