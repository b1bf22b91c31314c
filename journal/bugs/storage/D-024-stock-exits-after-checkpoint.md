# D-24: `checkpoint` said that stock can start, and stock exited

**Found by:** independent tests of storage and operations.

**Symptom:** Stock exited with "Duplicate log directories" after a stop during a move, or with "Attempt to append to a full index".

**Cause:** A stop left both logs of a move. Towline ignored `segment.index.bytes`.

**Fix:** A shutdown ends all moves, and `checkpoint` resolves duplicates as a start does. Segments roll before stock's index would overflow.

**Test:** `ReplicaMovesTest.leavesOneLogAtAShutdown` and `RetentionTest.rollsASegmentBeforeItWouldOverflowTheIndexOfStock`. No test covers
`checkpoint` after a crash during a move.

**Cost:** Smaller segments for topics with a small index.

**Of the same kind, and open:** Segments from before this fix, or from before the value was lowered, can still overflow. Raise `segment.index.bytes`
before the rollback. Stock exits and loses nothing. Stock does the same to its own segments after a crash. A fix would have to split those segments at every clean
shutdown, since a broker cannot know that a rollback follows, and `checkpoint` has no topic settings. Even that would be incomplete: the value can be lowered at the controller
after the broker has stopped, and then no Towline process touches those files before stock does. Writing stock's indexes would not help after stock's next crash, when it rebuilds them.
The rewrite of committed records at each shutdown risks more than this exit, so it was not built
(`KnownSwapBugsTest.stockLoadsASegmentFromBeforeItsIndexSizeWasLowered`).

An independent test of this fix found that the lowered segment size also refused larger batches. Only `segment.bytes` bounds them again
(`RetentionTest.acceptsABatchAboveTheSizeAtWhichTheIndexRollsASegment`).
