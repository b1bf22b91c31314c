# T-362: a `read_committed` share group gets an open transaction's records

- **Found by:** an independent test of the coordinators.
- **Symptom:** after `share.isolation.level` changed to `read_committed` on a busy leader, a later fetch got a record of an open transaction.
- **Cause:** one check read the group's configs twice. It read up to the high watermark under the old level, and cached those batches as committed under the new one.
- **Fix:** a share partition reads the configs once for each operation. An acquisition also stops at the offset that the group may read now, whatever is cached.
- **Cost:** none.
- **Test:** `AcquisitionTest.deliversNoLoadedBatchAboveTheReadableOffsets` covers the second part. The first needs a change by another thread inside one task, which the simulator cannot place.
