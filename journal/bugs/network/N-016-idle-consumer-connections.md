# N-16: idle consumer connections exhausted the heap

**Found by:** an independent test of security, settings and memory bounds.

**How it showed:** About 790 connections that had each fetched the end of 9,000 partitions once ended a node with 256 MiB.

**Cause:** A connection kept the set of its confirmed partitions, uncounted, until its next Fetch.

**Fix:** A timer drops the set after the 250 ms for which it is valid. While a request waits, the set counts as that request's memory.

**Test:** `FetchMemoryTest.freesTheConfirmationsOfAnIdleConnection`.

**Cost:** Up to four timers a second for a consumer at the end of its partitions.

**Of the same kind:** N-8.
