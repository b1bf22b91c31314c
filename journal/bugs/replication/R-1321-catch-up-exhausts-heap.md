# R-1321: a catch-up over a slow link exhausted the heap (fixed)

- **Found by:** an independent test of the limits. Release 0.4.0 has it too.
- **Symptom:** A broker of 256 MiB fetched records of 10 MiB from nine leaders over 300 Mbit/s, and exited with OutOfMemoryError after 6 s, at each start.
- **Cause:** A slow link gives `CatchUpFetcher` up to four requests for each leader, and each response has a whole batch. [`LargeResponseGate`](../../decisions/replication/large-batches.md#the-followers-side) ignored responses of up to 12 MiB.
- **Fix:** A catch-up's responses of 2 to 12 MiB count toward a pool of their own, an eighth of the heap.
- **What failed:** 498eb3312 counted every response above 2 MiB in the one pool. An independent test then paused a catch-up's leader, whose half-received responses kept that pool for 30 s and stopped `acks=all` on a healthy leader's partitions.
- **Cost:** At a small heap, a stalled leader can delay a catch-up from the others until its requests time out. Responses below 2 MiB remain uncounted, at up to 8 MiB for each leader.
- **Test:** `LargeResponseGateTest.admitsOnlyAsManyCatchUpResponsesAsThePoolHolds` and `.stalledCatchUpResponsesPauseNoOrdinaryResponseOfASession`. In the original case, with 3 GB instead of 4, the broker caught up at the link's rate, in one run.
- **Expected to fail,** for that delay: `LargeResponseGateTest.stalledCatchUpResponsesPauseNoCatchUpFromAnotherLeader`.
