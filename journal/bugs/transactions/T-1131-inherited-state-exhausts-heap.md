# T-1131: admitted group state ends the broker that inherits all coordinators

- **Found by:** an [independent test of the limits](../../checks/limits-and-soak.md).
- **Symptom:** two of three brokers stopped and started. The third loaded 164 to 177 MiB of groups into a heap of 256 MiB, and exited with an OutOfMemoryError.
- **Cause:** `StateMemory` admitted twice the share for the led partitions alone, and a load had no bound.
- **Fix:** a coordinator admits the led fraction of three shares, and loads stop at half of the heap. See [the decision](../../decisions/coordinators/inherited-state.md).
- **Cost:** with three replicas, new state has three quarters of its former bound and growth half, also for transactional ids. Partitions beyond half of the heap are unavailable until leaderships move.
- **Still a limit:** a partition is measured after it is read, so a single one that exceeds the free heap still ends its leader. Towline admits no such partition at the same heap.
- **Test:** `InheritedStateTest`. No test covers the order of the wait and the read in `ReplicaCoordinatorLog`.
- **Rerun:** the case passed once. The brokers admitted 40 of the 88 groups, the survivor held 95 MiB, and 653,934 records were verified. Only the unit test reaches the bound of loads.
