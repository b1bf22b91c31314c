# D-310: damage between a read's verification and its `sendfile` is sent

Open. Stock verifies nothing before it sends.

- **Found by:** an independent test of storage, by reading.
- **Symptom:** if the kernel evicts a verified page before a slow reader receives it, and the device then returns other bytes without an error, those are sent.
- **Why it stays:** the broker never sees the bytes that `sendfile` reads. A second verification only shortens the interval. Sending from a buffer closes it, but slow consumers then
  [exhausted the response memory](../../decisions/storage/reads-from-segments.md). The batch's checksum travels with it, so followers and clients that check it refuse all but a damaged base offset or leader epoch, and their next fetch starts a repair.
- **Not built:** Reading each chunk again as the socket drains, and comparing it with a checksum from the verification. That bounds the memory and closes the interval. But it adds a second read and a copy to each response, while
  [a single read and copy](../../decisions/storage/reads-from-segments.md) already cost 1.01 to 1.11 ms/MB, against 0.91 with `sendfile` and 0.55 to 0.69 for stock. Using it only for slow readers would again only shorten the interval.
- **Expected to fail:** `KnownLogBugsTest.sendsTheBytesThatItHasVerified`.
