# D-209: A leader change deletes records after tiered storage is turned off

Open. An all-stock cluster of 4.4.0 loses the same records, although its new leader still lists the former start offset.

**Symptom.** A topic with `retention.ms=-1` left tiered storage with `remote.log.delete.on.disable=true`. Its leader served offset 0. After that broker stopped, the log started at offset 3 on the in-sync follower.

**Cause.** The log then starts at the leader's first local record, and all objects are deleted. Each replica applies the local retention itself, so a follower's local records can start later.
The records between have one copy while both replicas are in sync. They had passed the local retention on the follower.

**Why it stays.** No fix was attempted. The log must start at the greatest local start offset of the electable replicas, but a follower's Fetch reports only its log start offset, so the leader does not know that offset.
Towline followers would need a new signal, and stock followers would not send it. That is work for the release that enables the feature.

**Expected to fail:** `KnownBugsTest`, case `leader-change-after-disabling`.
