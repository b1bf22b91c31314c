# N-26: a distant consumer starved under a shared quota

- **Found by** a review of the fix of [N-20](N-020-fetch-quota.md), which caused it. Of two consumers that shared 100 KB/s, the one that resumed 300 ms
  later got no record in 50 s. On stock it got 4.7 MB.
- **Cause.** All throttles of an account end together. The fastest consumer then overdraws it again, and the others get empty responses.
- **Fix.** A connection that met a debt in its last Fetch gets one second of the quota, while the debt is at most two bursts. A new connection gets nothing, as before.
- **Cost.** The longest throttle grows from about 10 s to 21 s.
  An independent check found that the allowance covers about 20 consumers: of 40, 10 to 13 got no record in 150 s, against 26 before and 34 on stock.
- **Second fix.** A connection that is refused twice joins the account's `FetchQueue`. The permitted debt reserves one response for each earlier entry, and only a fetcher without a predecessor gets a burst.
  With 40 librdkafka consumers of 100 KB/s for 150 s, one run each: 14 got no record before, and none after. The totals were 17.7 and 17.1 MB.
- **What failed.** To reserve one second for each entry (commit "Restart after a certificate rotation, and serve a quota's consumers in turn") leaves, by calculation, no room beside a batch of many seconds. The reservation is now the latest response's size.
- **Its cost.** A waiting consumer that disconnects keeps its position for its throttle and one burst, and can delay the others that long. The first consumers still get the initial burst.
- **Test.** `QuotaTrackerTest.servesEachConsumerOfOneQuota`, with up to 200 consumers and batches of 40 s.
