# D-150: a full broker kept its leaderships

- **Found by:** the author of the [reserve](../../decisions/storage/free-space.md), by reading.
- **Symptom:** the partitions that a full log directory led refused producers, although their other replicas had space. In 0.3.0 the broker exited, and they failed over.
- **Cause:** nothing told a leader or the controller how much space the followers had.
- **Fix:** heartbeats name the full directories. The controller moves their leaderships to ISR members with space, and elections prefer those.
- **Limits:** a stock or 0.3.0 controller moves nothing. A broker that serves kafkajs keeps its leaderships, because of [T-33](../transactions/T-033-kafkajs-after-leader-move.md).
- **Tests:** `FullLeadersTest`, `FullLeaderScenarioTest`. Expected to fail: `FullLeadersTest.keepsTheLeadershipsOfAnExemptBroker`.
