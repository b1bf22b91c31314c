# D-180: A stock replica that starts from the remote store discards its producer snapshot

Open in stock 4.4.0. Towline leaders are unaffected.

**Symptom.** After a tiered partition moved to a stock broker, a `read_committed` consumer got six of the seven records of an aborted transaction. They were remote; the seventh and the marker were local.

**Cause.** Stock's follower truncates to the end of a remote segment, which writes an empty snapshot at that offset. It downloads the real snapshot over that file, and then deletes every snapshot that it knows before it reloads them.
Its log shows `Deleted producer state snapshot` and `Wrote producer snapshot at offset 62 with 0 producer ids`. The transaction index then has 62 as the first offset, where the snapshot in the store has 56.
No step depends on the leader's kind, so an all-stock cluster should share it; that was not run. The review of apache/kafka#14652 describes the same deletion.

**What Towline does.** Such a replica later uploads indexes with the same error. Towline first trusted the next segment's transaction index, and would have repeated the wrong answer.
It now reads the marker of each transaction that is open at the end of a segment. `TieredSwapTest` covers that.

**Why Towline cannot protect stock.** Stock restarts at the end of the remote segment before the leader's local start. A leader that deleted local records only where no transaction is open would delete nothing under overlapping transactions.
