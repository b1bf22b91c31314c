# D-201: A damaged remote index gives wrong answers

Fixed for Towline brokers with any plug-in, and for stock brokers with Towline's two stores.

**Symptom.** With one flipped bit in a `.txnindex` object, or with that object truncated, a `read_committed` consumer got aborted records. With wrong timestamps in a `.timeindex`, a lookup returned offset 157 for 54. Neither gave an error.
By reading, a wrong first offset in the leader epochs would have raised a new replica's start offset.

**Cause.** These formats have no checksum.

**Fix.** Towline's stores return a CRC-32C of each index as custom metadata, and verify it at each read. Another plug-in owns that field, and stock passes it back unchanged, so a broker cannot add to it. Instead:

| Index | Rule | Test |
|---|---|---|
| Transactions | Without a matching checksum, the segment is replayed, since only its batches show a missing entry. That reads a segment with aborts twice for `read_committed`; the cost was not measured | The simulator's `tiered` scenario damages half of them |
| Timestamps | An entry counts if its successor and its batch agree. Otherwise the search starts at the segment's first batch | `TieredStorageTest.findsTimestampsDespiteADamagedTimeIndex` |
| Leader epochs | A new replica asks its leader, with one request for each epoch | `TieredStorageTest.takesTheLeaderEpochsOfANewReplicaFromItsLeader` |
