# R-649: a follower that stalls between two pending batches blocks `acks=all` for 30 s (open)

- **Found by:** an independent test of the connectors.
- **Symptom:** When a follower's volume filled while a producer flushed three batches at a time, the flush took 30 to 31 s in 5 of 10 fills. A stalled follower should leave the ISR after 300 ms. New leaders once waited as long for a full former leader.
- **Cause:** By reading: `LatencyProbe` times one append, ignores those that follow meanwhile, and becomes idle although they still wait. Only another append starts it again. Records that a new leader inherits, or that precede a follower's first fetch, start no probe either.
- **Fix, not built:** After a follower's progress or first fetch, time its end offset if that is below the leader's. Schedule the check at an election too.
- **Test:** `KnownOutageBugsTest.removesAFollowerThatStallsBetweenTwoPendingBatches`, expected to fail. None covers the records that a new leader inherits.
