# N-15: one OffsetCommit exhausts the heap

- **Found by:** an independent test of the limits.
- **Symptom:** a request of 1.4 MB that listed one partition 100,000 times, with a long group id, ended the broker.
- **Cause:** each entry wrote a record with the whole key, but only growth of the state reserved memory.
- **Fix:** only the last entry of a partition is written, so a batch is no larger than the state that it reserves.
- **Test:** `OffsetsTest.writesOnlyTheLastEntryOfARepeatedPartition`.
- **Cost:** none.
- **Of the same kind:** the tombstones of an expiry or a deletion formed one batch of any size. They are now split.
