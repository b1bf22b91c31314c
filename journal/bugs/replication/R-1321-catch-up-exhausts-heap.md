# R-1321: a catch-up over a slow link exhausted the heap (fixed)

- **Found by:** an independent test of the limits. Release 0.4.0 has it too.
- **Symptom:** A broker of 256 MiB fetched records of 10 MiB from nine leaders over 300 Mbit/s, and exited with OutOfMemoryError after 6 s, at each start.
- **Cause:** A slow link gives `CatchUpFetcher` up to four requests for each leader, and each response has a whole batch. [`LargeResponseGate`](../../decisions/replication/large-batches.md#the-followers-side) ignored responses of up to 12 MiB.
- **Fix:** The gate counts every response above 2 MiB. Metadata responses and single default batches stay below that.
- **Cost:** An ordinary response above 2 MiB now waits too while others fill a quarter of the heap. Smaller ones remain uncounted, at up to 8 MiB for each leader.
- **Test:** `LargeResponseGateTest.admitsOnlyAsManyCatchUpResponsesAsThePoolHolds`. In the original case, with 3 GB instead of 4, the broker caught up at the link's rate, in one run.
