# D-150: a full broker keeps its leaderships (open)

- **Found by:** the author of the [reserve](../../decisions/storage/free-space.md), by reading.
- **Symptom:** the partitions that a full log directory leads refuse producers, although their other replicas have space. In 0.3.0 the broker exited, and they failed over.
- **Cause:** nothing tells a leader or the controller how much space the followers have.
- **Rejected, by reading:** a handover without that figure. Equally full replicas, which is the usual case, would pass the leadership around. No fix has been tried.
- **Workaround:** free space, or reassign the partitions.
- **Test:** `KnownFullDiskBugsTest.partitionAcceptsRecordsIfOnlyItsLeaderIsFull`.
