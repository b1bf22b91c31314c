# D-180: A stock replica that starts from the remote store discards its producer snapshot

Fixed for Towline's uploads. Open for stock's, and shown on an all-stock cluster of 4.4.0. Towline leaders are unaffected.

**Symptom.** After a tiered partition moved to a stock broker, a `read_committed` consumer got six of the seven records of an aborted transaction. They were remote; the seventh and the marker were local.

**Cause.** Stock's follower truncates to the end of a remote segment, which writes an empty snapshot at that offset. It downloads the real snapshot over that file, and then deletes every snapshot that it knows before it reloads them.
Its transaction index then has 62 as the first offset, where the snapshot in the store has 56. The review of apache/kafka#14652 describes the same deletion.

**Fix.** Stock searches the index of the segment that it reads first, and accepts entries whose marker lies in a later segment. A segment is uploaded only below the last stable offset, so Towline adds those entries. `TieredSwapTest` covers that.
A stock replica's own uploads have the wrong first offset, so a Towline leader reads the marker of each transaction that is open at the end of a segment.

**Rejected.** Deleting local records only where no aborted transaction is open would delete nothing under frequent aborts, and would not help a copy from a stock leader.

**Why the rest stays.** If stock uploaded the segment and stock reads it, no Towline broker takes part. Objects cannot be changed, so a Towline leader would have to upload every inherited segment with transactions again.

**Expected to fail:** `KnownBugsTest`, case `stock-discards-remote-snapshot`.
