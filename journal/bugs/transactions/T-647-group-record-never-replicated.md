# T-647: a large classic group stops its coordinator's partition

- **Found by:** an independent test of the limits.
- **Symptom:** 970 members with 1,000 topics each at a heap of 256 MiB, or 400 with 10,000 at 1 GiB, left every group of that partition with COORDINATOR_LOAD_IN_PROGRESS, also 100 s after they had stopped. No log line names the cause. A restart of the coordinator ended it.
- **Cause:** Inferred, since a record of 27.9 MB replicates and one of 30.1 MB does not: `ClassicGroup.writeValue` writes the group as one record, and `ReplicaCoordinatorLog.append` has no size limit. `group_state` admits 1/8 of the heap, but a follower's connection gets only 7/8 of that.
- **Fix:** A record of up to a quarter of the heap [is replicated](../../decisions/replication/large-batches.md), which covers all that `group_state` admits by default. For a larger group, SyncGroup fails before the append, with a log line.
- **Cost:** None.
- **Test:** `LargeGroupTest`, and `limits/group-record-never-replicated` passes.
