# D-151: a stray that does not fit stops the replication of its partition (open)

- **Found by:** a follower of a compacted partition that stopped replicating on a volume that was 72% full.
- **Symptom:** a follower that must copy a compacted partition again stays outside the ISR and logs an error, unless the size of its log is free above half of the [reserve](../../decisions/storage/free-space.md). 0.3.0 needed twice that size.
- **Cause:** it first keeps its log as a stray.
- **Rejected, by reading:** discarding the log could lose the only copy of a segment that the leader has lost. With hard links, a truncation in place would empty the stray, and the new copy needs the space anyway.
- **Workaround:** free space, or stop the broker and move the partition's directory out of `log.dirs`.
- **Test:** `KnownFullDiskBugsTest.followerCopiesACompactedLogAgainWithoutSpaceForAStray`.
