# D-200: A stock leader reads a discarded lineage from a remote segment

Fixed for Towline's uploads. Open for stock's.

**Symptom.** An unclean election kept the offsets 0 to 19 of an uploaded segment with 0 to 39. The new Towline leader uploaded from offset 20 on. A later stock leader served the 20 discarded records in place of the acknowledged ones.

**Cause.** Stock finds a segment by the epoch of the fetch offset, and returns it to its end. Only a later copy with the same start offset hides it.

**Fix.** A copy that ends in another lineage does not count as uploaded. `TieredStorageTest.servesOnlyTheLineageOfAnUncleanLeader` covers it.

**What remains.** An all-stock cluster has the symptom if the unclean leader rolls a segment exactly at the divergence, and passes otherwise. Towline cannot change what a stock leader uploads.
By reading, the old copy also stays if a replica that was truncated into its remote prefix leads before the replacement is uploaded, since that replica lacks the copy's first records.
