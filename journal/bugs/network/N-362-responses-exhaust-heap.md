# N-362: concurrent requests for large responses end the broker

- **Found by:** independent tests of the limits and of the coordinators' budgets.
- **Symptom:** at 256 MiB, 150 concurrent OffsetFetch requests for 70,000 offsets ended the broker, and so did 2,000 ListGroups requests for 20,000 groups.
- **Cause:** a small request can have a response as large as the state. It counted only once it was encoded, and before that it waited for a leadership confirmation, for other partitions and for an event loop.
- **Fix:** one estimator measures any message. The thread that builds a response, or a coordinator's part of one, reserves for it at once. See [the decision](../../decisions/platform/memory-accounting.md#responses-that-follow-the-state).
- **Cost:** each such response is visited once or twice more before its encoding. Its objects, which take more than its bytes, must fit in `client_traffic`.
- **Test:** `FullStateOverloadTest`, and `TrafficClassTest.countsAResponseThatWaitsForItsEventLoopAndRefusesOneAboveTheLimit`.
