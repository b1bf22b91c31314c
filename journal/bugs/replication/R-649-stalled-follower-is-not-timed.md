# R-649: a follower that stalls between two pending batches blocks `acks=all` for 30 s

- **Found by:** an independent test of the connectors.
- **Symptom:** When a follower's volume filled while a producer flushed three batches at a time, the flush took 30 to 31 s in 5 of 10 fills. A stalled follower should leave the ISR after 300 ms. New leaders once waited as long for a full former leader.
- **Cause:** By reading: `LatencyProbe` times one append, ignores those that follow meanwhile, and becomes idle although they still wait. Only another append starts it again. Records that a new leader inherits, or that precede a follower's first fetch, start no probe either.
- **Fix:** The periodic check times each member that lacks a record and has no running probe, from its last fetch, and the leader's own disk likewise. An election with uncommitted records schedules that check.
  Restarting the probe at each fetch was rejected by reading: it would time one fetch instead of a record's whole wait, and so hide a follower that lags steadily.
- **Cost:** A new leader with uncommitted records checks that partition every 25 ms until they commit, and removes a member that has not fetched for 5 s.
- **Test:** `PendingRecordTest`. In `connectors/full-follower-blocks-flush`, the longest flush of ten fills took 1.1 s. The leader's own disk has no test.
