# M-7: Without ELR, a stock broker on a restored volume leads without a comparison

- **Found by:** an independent test of suspected defects
- **Symptom:** The last in-sync replica returned on a snapshot of its running volume, led, and truncated the others.
- **Cause:** Its registration equals that after a crash, and a comparison needed an empty ISR, which stock cannot take over.
- **Fix:** Since M-5 a comparison keeps the ISR, so every unclean restart of a last member gets one.
- **Test:** `LogComparisonTest.withoutTheElrFeatureAStockBrokerLeavesTheLastIsrOnlyWithItsDirectory`,
  `LeaderElectionTest.withoutTheElrFeatureTheLastIsrMemberStays`
- **Cost:** After a crash of a stock last in-sync replica, the partition waits for other replicas and needs a route from the controller, as
  with the ELR feature. `towline.controller.elect.last.known.leader=true` gives stock's behavior.
