# D-1121: a request for many empty partitions is refused at each retry just above the inode reserve

- **Found by:** an [independent test](../../checks/full-volume-and-checksum-fixes.md) of 1aadbe632, which no release has.
- **Symptom:** with 388 free inodes and a reserve of 204, a request for 50 empty partitions and one other always got `NOT_ENOUGH_REPLICAS`. Nothing was logged, and no leadership moved.
- **Cause:** the leader refused a request that would cross the reserve. The refusal used no inode, so the directory never became full. The count of empty logs also spanned all directories.
- **Fix:** a request that arrives above the reserve may use half of it, in each directory, and only its further empty partitions are refused. The directory is then full, which is logged and moves its leaderships.
- **Rejected, by reading:** reporting the directory as full after such a refusal. It would refuse all other producers although it has inodes for them, and has no event that ends that state.
- **Cost:** producers can take inodes down to the threshold at which followers pause.
- **Tests:** `InodeReserveTest.acceptsARequestThatCrossesTheReserve` and `.acceptsThePartitionsThatFitInHalfOfTheReserve`.
- **Open:** up to Produce 7, a request is refused as a whole, since kafkajs loses records after a partial refusal. One that needs more than half of the reserve can still be refused at each retry.
  Expected to fail: `InodeReserveTest.reportsAFullDirectoryAfterItHasRefusedAWholeRequest`.
