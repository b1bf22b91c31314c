# T-461: one group with a pattern stalls and ends its coordinators

- **Found by:** an independent test of the limits.
- **Symptom:** with 3,000 members and 10,000 matching topics, no group of the broker got a response for 170 s. With 6,000 members, the coordinator and its successor exhausted a heap of 1 GiB.
- **Cause:** each computation of the target visited and boxed every pair of member and topic, and each join collected the ids of all its topics.
- **Fix:** a pattern's topics are visited once. A topic's subscribers are a bit set, which topics with equal subscribers share and which is reserved from `group_state`.
  The uniform assignor keeps objects only for owners and for as many other subscribers as there are partitions. A member without a target has nothing to unsubscribe from.
- **Cost:** none. The computation stays on the group thread: the joins of 3,000 members delayed other groups by up to 1 s.
- **Test:** `ConsumerGroupTest.assignsTheTopicsOfAPatternWithoutMemoryForEachPairOfMemberAndTopic`.
