# D-201: A damaged remote index gives wrong answers

Fixed for Towline's two stores.

**Symptom.** With one flipped bit in a `.txnindex` object, or with that object truncated, a `read_committed` consumer got aborted records. With wrong timestamps in a `.timeindex`, a lookup returned offset 157 for 54. Neither gave an error.

**Cause.** These formats have no checksum.

**Fix.** The stores return a CRC-32C of each index as custom metadata, which both kinds of broker save and pass back, and verify it at each read. A Towline broker replays a segment whose transaction index it cannot read. `IndexChecksumsTest` covers the checksums.
Replaying every segment would cover other plug-ins too, but would read a whole segment before its first response.
