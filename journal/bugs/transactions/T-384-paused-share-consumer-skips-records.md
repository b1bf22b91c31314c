# T-384: a paused share consumer skips records after its offsets are deleted

- **Found by:** an independent test of share groups.
- **Symptom:** a consumer that was paused beyond its session rejoined with `latest`, and never got the records that were produced 10 s later.
- **Cause:** its session still had the partition, so no fetch named it, which [T-140](T-140-share-reset-unnoticed.md) needs. Only the new records showed the deletion.
- **Fix:** a fetch of a partition without records starts a round trip if the last one is 5 s old.
- **Cost:** one ReadShareGroupState entry for each idle share partition with consumers every 5 s.
- **Test:** `ShareLeaderStateTest.detectsAResetWithoutANewRecordOrANamedPartition`.
