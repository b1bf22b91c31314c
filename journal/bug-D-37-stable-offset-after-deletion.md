# D-37: the `read_committed` end offset decreases after an unreplicated deletion (open)

**Found by:** an independent check of histories. Stock and 0.2.0 do the same.

**Symptom:** A DeleteRecords of an open transaction's records timed out. ListOffsets gave 5, and after an election 0. No record is lost or exposed.

**Cause:** The last stable offset is at least the leader's start offset, which rises before the followers have it.

**Why it stays open:** No fix was built. A lower answer would precede the earliest offset. A retriable refusal until the ISR has the start offset
is possible, but needs a test with every client: with a hanging transaction, each retention pass would cause it.

**Test:** `KnownStorageBugsTest.lastStableOffsetStaysAfterAnUnreplicatedDeletionAndAnElection`.
