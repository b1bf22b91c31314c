# N-26: a distant consumer starved under a shared quota

- **Found by** a review of the fix of [N-20](N-020-fetch-quota.md), which caused it. Of two consumers that shared 100 KB/s, the one that resumed 300 ms
  later got no record in 50 s. On stock it got 4.7 MB.
- **Cause.** All throttles of an account end together. The fastest consumer then overdraws it again, and the others get empty responses.
- **Fix.** A connection that met a debt in its last Fetch gets one second of the quota, while the debt is at most two bursts. A new connection gets nothing, as before.
- **Cost.** The longest throttle grows from about 10 s to 21 s. The shares remain unequal, and a single batch of over 30 s of the quota still excludes the others.
  An independent check found that the allowance covers about 20 consumers: of 40, 10 to 13 got no record in 150 s, against 26 before and 34 on stock.
- **Test.** `QuotaTrackerTest`. `KnownQuotaBugsTest.servesEachOfFortyConsumersOfOneQuota` is expected to fail.
