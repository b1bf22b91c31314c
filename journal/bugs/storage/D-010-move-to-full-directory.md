# D-10: a move that filled its target left a failed leader

**Found by:** independent tests of storage and replication.

**Symptom:** The partition answered KAFKA_STORAGE_ERROR for good, with two healthy followers. On a follower, the fetcher of other partitions
stopped.

**Cause:** The replica switched to a copy that was only in memory, and the controller learned of it only once that was durable. A switch
could also race with the closing of the directory.

**Fix:** The switch waits until the copy of the committed records is durable. A failed directory first ends its moves, and then reports each
replica that it closes. The source is deleted only once the whole target is durable, its start offset included.

**Test:** `ReplicaMovesTest`: `keepsServingFromTheSourceIfTheTargetFailsBeforeTheCopyIsDurable` and
`reportsATargetThatFailsAfterTheSwitchAndKeepsTheSource`.

**Cost:** A move takes one more sync, and cached records no longer bypass its throttle.

**Of the same kind:** A move kept filling the cache of an overloaded target; it now waits. A move dropped the mark of missing segments; such
a replica now refuses it with REPLICA_NOT_AVAILABLE.
