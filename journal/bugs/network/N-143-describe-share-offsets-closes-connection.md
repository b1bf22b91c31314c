# N-143: a denied DescribeShareGroupOffsets closed the connection

- **Found by:** an [independent test](../../checks/plug-ins-0.4.0.md). No release has it.
- **Symptom:** under an authorizer plug-in, every such request closed its connection, also a super user's.
- **Cause:** `GroupRequests` called the refusal function directly for a denial, and this handler's function throws. A plug-in's first run of a handler denies everything.
- **Fix:** an early refusal goes through a future, like the coordinator's.
- **Test:** `GroupRequestsTest.returnsAFailedFutureIfTheRefusalThrows`.
