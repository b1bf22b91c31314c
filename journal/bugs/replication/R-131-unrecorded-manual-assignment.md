# R-131: the balancer moves a partition that was assigned by hand under another controller

- **Found by:** reading, while the [balancer](../../decisions/controller/balancer.md) was built.
- **Symptom:** a topic is created with an assignment, or is reassigned, while a stock or 0.3.0 controller is active. A later rebalance treats it as any other. No record is lost.
- **Open:** those controllers write the same records for a chosen and a computed assignment, so no successor can tell them apart. That is why the balancer is off in a log from stock or 0.3.0.
- **Workaround:** repeat the reassignment under this release. It copies nothing, and is recorded.
- **Test:** `KnownBalancerBugsTest.leavesAssignmentFromAnotherController` is expected to fail.
