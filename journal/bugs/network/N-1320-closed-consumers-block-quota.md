# N-1320: closed consumers blocked an unused quota (fixed)

- **Found by:** an independent test of clients. It is a regression of [N-26](N-026-shared-quota-starvation.md), and no release has it.
- **Symptom:** Six consumers exhausted 45 kB/s with batches of 1 MB, and closed. Of 26 later consumers that each lived for 5 s, none got a record in 130 s. Release 0.4.0 served the whole quota.
- **Cause:** A closed connection stayed in `FetchQueue` until its deadline. It blocked the next consumer, which joined the queue and closed in turn.
- **Fix:** An entry ends with its connection. A throttled connection is not read, so its close is noticed only when that throttle ends.
- **Cost:** One close listener for each connection under a quota.
- **Test:** `QuotaTrackerTest.onlyOpenConnectionsPrecedeANewConsumer`. The original case now uses the whole quota, in one run.
