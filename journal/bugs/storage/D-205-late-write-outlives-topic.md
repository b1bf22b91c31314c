# D-205: An object that the store writes very late outlives its topic

Fixed.

**Symptom.** In one of two runs with `towline.remote.log.copy.timeout.ms=3000`, three `.log` objects remained after their topic's deletion. They were the first uploads to a SeaweedFS that had just started on an overloaded machine.

**Cause.** The uploads timed out, and were deleted 12 s after their start. The store must have completed the writes after those deletions; its own log was not kept.

**Fix.** `RemoteStorageManager` can neither list objects nor cancel a write, but the metadata topic still names every upload that was deleted unfinished. For seven days, the broker that deletes a partition's objects repeats that deletion whenever its age has doubled,
also after a restart. `TieredStorageTest.deletesAnObjectThatTheStoreWritesLongAfterItsTimeout` covers it.

**Rejected.** Leaving such a segment in the state "deletion started" would need no memory of its own, but stock takes its offset for the start of the log. Listing the store works only for Towline's stores, and a bucket may hold another cluster's topics.
