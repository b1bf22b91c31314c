# T-23: a running group never converts back to classic

- **Found by:** independent tests of the coordinators and of clients.
- **Symptom:** after one KIP-848 member had joined and left, the classic members' range assignor stayed ignored, and DescribeGroups reported
  the group as dead.
- **Cause:** only an empty group was converted.
- **Fix:** a classic heartbeat converts a group whose members are all classic and have reached its
  latest target, which shows that none is down. Its record has no leader, so it
  rebalances, also after a failover.
- **Test:** `GroupConversionTest.returnsToTheClassicProtocolAfterTheLastConsumerMemberLeaves`.
- **Cost:** one classic rebalance, as on stock.
- **Of the same kind:** below the minimum ISR, a classic heartbeat in a KIP-848 group could write a target and so cause a reload. It now
  writes nothing.
