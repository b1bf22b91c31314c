# D-310: damage between a read's verification and its `sendfile` is sent

Open. Stock verifies nothing before it sends.

- **Found by:** an independent test of storage, by reading.
- **Symptom:** if the kernel evicts a verified page before a slow reader receives it, and the device then returns other bytes without an error, those are sent.
- **Why it stays:** the broker never sees the bytes that `sendfile` reads. A second verification only shortens the interval. Sending from a buffer closes it, but slow consumers then
  [exhausted the response memory](../../decisions/storage/reads-from-segments.md). The batch's checksum travels with it, so followers and clients that check it refuse all but a damaged base offset or leader epoch, and their next fetch starts a repair.
- **Expected to fail:** `KnownLogBugsTest.sendsTheBytesThatItHasVerified`.
