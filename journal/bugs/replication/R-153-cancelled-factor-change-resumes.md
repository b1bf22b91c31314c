# R-153: a cancelled change of the replication factor resumed (fixed)

- **Found by:** an [independent check](../../checks/balancer-0.4.0.md). A change to four replicas was blocked by a stopped broker, which was then removed. `towline balance cancel` succeeded, and the topic got its fourth replica when another broker joined.
- **Cause:** the store hid a factor above the number of brokers as malformed, from the status and from the cancellation.
- **Fix:** such a factor stays visible, and is blocked. The planner limits its arrays by the number of brokers instead.
- **Test:** `BalanceCommandTest.cancelEndsFactorChangeAboveBrokerCount`.
