# T-543: small share fetches read a backlog many times

- **Found by:** an independent test of [T-360](T-360-unbounded-share-read-ahead.md)'s fix, which caused it.
- **Symptom:** with `max.poll.records=10` and a backlog in 100 partitions, a broker of 1 GiB read 33 bytes for each delivered one. Release 0.4.0 read 1.2.
- **Cause:** fetches rotate through more partitions than the pool holds reads of 512 KiB, so each read was evicted before its partition's next turn.
- **Fix:** an eviction divides a partition's read size by 8, down to 16 KiB. It doubles whenever a whole read is delivered.
- **Cost:** the case still reads 2.8 bytes for each delivered one. A pool below 16 KiB for each partition with a backlog repeats those smaller reads.
- **Test:** `ShareDeliveryTest.shrinksTheReadsOfABacklogThatExceedsTheReadAheadMemory`.
