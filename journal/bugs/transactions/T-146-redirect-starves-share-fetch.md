# T-146: one moved partition starves the others of a ShareFetch

- **Found by:** the fault harness's share group, whose clients ask one broker for all partitions. They got 0 of 33,526 deliveries.
- **Symptom:** while a share session named a partition that the broker did not lead, a fetch without acknowledgements returned no record of any partition. The Java client ends that with its next metadata refresh.
- **Cause:** NOT_LEADER_OR_FOLLOWER completed the fetch at once, before the round trip to the share coordinator that a delivery needs.
- **Fix:** such a fetch waits for the round trips that are in progress, for at most 1 s or its `maxWaitMs`. Those clients then got 187,568 of about 250,000 deliveries.
- **Test:** `RandomFaultTest.keepsEveryGuaranteeOfAShareGroup` requires deliveries to them.
