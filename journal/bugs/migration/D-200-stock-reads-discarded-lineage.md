# D-200: A stock leader reads a discarded lineage from a remote segment

Fixed once a Towline broker has led. Open until then, and shown on an all-stock cluster of 4.4.0.

**Symptom.** An unclean election kept the offsets 0 to 19 of an uploaded segment with 0 to 39. The new leader uploaded from offset 20 on. A stock leader then served the 20 discarded records in place of the acknowledged ones.

**Cause.** Stock finds a segment by the epoch of the fetch offset, and returns it to its end. Only a later copy with the same start offset hides it. Stock makes none if it rolls a segment exactly at the divergence.

**Fix.** A copy that ends in another lineage does not count as uploaded. That first failed if the leader had the copy's first records only in the store, or if stock had led in between.
A Towline leader now copies them from the store into a new segment with the same start offset. `TieredStorageTest.servesOnlyTheLineageOfAnUncleanLeader` covers both paths.

**Rejected.** Deleting the old copy would also delete the former lineage, which a second unclean election can restore. No metadata record shortens a segment.

**Why the rest stays.** The stock leader serves the old copy from the moment it deletes its local segment, and asks no other broker before that. A Towline follower could only shorten that period.

**Expected to fail:** `KnownBugsTest`, case `stock-reads-discarded-lineage`.
