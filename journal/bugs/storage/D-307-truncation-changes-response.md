# D-307: a truncation changed a response in flight

- **Found by:** an independent test of storage. Stock has the same bug.
- **Symptom:** after an unclean election, 72,058 of 81,967 bytes that a socket had already accepted arrived changed.
- **Cause:** `sendfile` queues the file's pages. A truncation in place zeroes the rest of the page at the cut, and later appends overwrite it.
- **Fix:** a segment records how far it was ever offered to `sendfile`. A truncation below that copies the kept prefix to `BASE.log.truncated`, and renames it over the segment.
- **Cost:** a copy of up to one segment, only when committed records are truncated. Without twice that much free space, the file is still truncated in place.
- **Replaced:** since [D-310](D-310-damage-after-verification.md), the socket gets a copy of verified bytes, so every truncation is in place again.
- **Test:** `VerifiedReadTest.sendsNoBytesThatHaveReplacedALeasedRegion`.
