# D-34: a follower deleted the only copy of records that its stock leader had lost

**Found by:** a review of every removal of records. It reproduces in the simulator.

**Symptom:** A stock leader of a compacted partition lacked a segment. A lagging follower that had its records copied the log again, and removed its former log without an error.

**Cause:** Stock serves a lost segment like a compacted one, without a filler.

**Fix:** If the new copy has a gap from a stock leader below the former end, `StrayComparison` reads both logs once the copy is complete. The stray stays, with an error,
unless the new copy has or supersedes the last record of each key. It also stays if the comparison fails, or its keys exceed 64 compaction buffers.

**Test:** `TombstoneReplicationTest.keepsADiscardedLogOnlyIfAGapOfItsStockLeaderLosesARecord`.

**Cost:** One more read of both logs for each buffer of keys, during which the directory's other stray copies wait. A value whose tombstone expired during the follower's
absence leaves a stray and a false error ([D-31](bug-D-31-false-stray-at-a-filler.md)).

**Of the same kind:** A Towline leader that has copied such a log from stock, or has compacted it after its conversion, presents the loss as its own compaction. Comparing under
every leader would leave a permanent stray after each outage that outlasts a tombstone.
