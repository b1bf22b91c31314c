# R-15: a follower with a fast clock deleted unexpired records

**Found by:** an independent test of storage.

**Symptom:** A follower two hours ahead emptied its log and stayed in sync. After a failover, all replicas were empty.

**Cause:** Every replica applied retention by itself, and followers adopt their leader's start offset.

**Fix:** Only the leader applies retention (`LeaderRetention`).

**Test:** `RetentionTest.deletesNothingOnAFollowerWithAFastClock`.

**Cost:** A follower keeps up to one more segment, and ignores its broker's own retention defaults. Files are removed at the next
checkpoint, up to 60 s later.

**Of the same kind:** Once a broker with a fast clock leads, its next retention check still deletes early. Time retention has to trust one
clock.
