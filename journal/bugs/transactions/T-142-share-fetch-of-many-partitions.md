# T-142: a share consumer of many partitions is 25 times slower than on stock

- **Found by:** [an independent test](../../checks/share-and-streams-0.4.0.md).
- **Symptom:** one consumer needed 7.6 s and 4.1 s for one record in each of 600 partitions. Stock needed 0.3 s.
- **Cause:** a fetch started a round trip for each partition with records, and responded after the first. Each completed round trip also checked all partitions of the fetch.
- **Fix:** a fetch with records waits up to 10 ms for its other round trips, and above 16 partitions their completions share a check
  (`ShareDeliveryTest.deliversAllPartitionsThatHaveRecordsInOneResponse`). The same run took 0.09 s. The machine was busy, and the two changes were not measured apart.
- **Remaining cost:** with a backlog in many partitions, each fetch still confirms all of them, although a few fill it.
