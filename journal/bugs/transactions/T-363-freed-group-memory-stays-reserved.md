# T-363: freed group memory stays reserved

- **Found by:** an independent test of the coordinators' budgets.
- **Symptom:** after the groups that had filled `group_state` were deleted, a share consumer got no record. After share groups were deleted, ordinary groups could not commit.
- **Cause:** a coordinator measured its state only when that grew. The group coordinator, the share coordinator and the share sessions use one pool, so the others saw an outdated reservation without a time limit. Loaded and unloaded partitions were not counted either.
- **Fix:** a measurement follows every operation, timer, load and unload: after 1 s, or up to 10 s for a state above 16 MiB.
- **Cost:** a busy coordinator visits its groups and members that often, also when nothing grows.
- **Test:** `GroupMemoryTest.releasesTheMemoryOfADeletedGroupWithoutFurtherGrowth` and `countsAPartitionFromItsLoadToItsUnload`.
