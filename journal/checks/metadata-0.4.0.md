# Independent test of name reuse, clocks and forwarded changes

This independent test read the code of 1b0a13df and ran it as separate processes on one host, with proxies that hold frames between nodes. The comparisons are release 0.3.0 and stock 4.4.0.

## Finds

| Find | Runs | Without the trigger | 0.3.0 | Stock | After the fix |
|---|---|---|---|---|---|
| [R-140](../bugs/replication/R-140-follower-of-lagging-coordinator.md): a lagging coordinator returns a deleted topic's offset and loses a commit | 2 of 2 | Passes | Fails | Fails | Refused until the healing, then correct |
| [R-141](../bugs/replication/R-141-failover-forgets-exit.md): after a failover, a stopped broker blocks every name | 2 of 2 (SIGTERM, SIGKILL) | Passes | Passes | Passes | Both pass |
| A combined sole voter that restarts while its only peer is down applies no retention by age | 1 of 1 | Passes | Passes | Not run | Unchanged |

The third is the [documented cost](../../docs/design/storage.md#clocks) of the second clock. Compaction continued, and retention resumed when the peer returned.

## No find

- One request deleted 6,000 topics through a stock broker, and a request for 300 of those names and a new one succeeded after 2.2 s.
- Names were reusable after the controller changed to 0.3.0, stock and back, directly after their deletion.
- Offset commits and `acks=all` writes succeeded throughout 12 s without a quorum.
- Retention and compaction ran with a 0.3.0 peer as the only other node.
- With three running librdkafka producers, an automatic creation overtook the explicit one in 10 of 15 re-creations. It did so in 14 on 0.3.0, and in 3 on stock.

Not run: wrong clocks, several hosts, authorizers, and more deferred creations than a broker has forwarding connections.

## Changed tests

| Test | Verdict |
|---|---|
| `ForwardedChangeTest` | As strict: a resent deletion would get UNKNOWN_TOPIC_OR_PARTITION in place of the asserted timeout. It fails if `EnvelopeOrder` admits every connection. Its new last step fails without the check at execution |
| `ControllerDifferentialTest` | Acceptable. It omits Towline's private keys, and asserts that each tombstone disappears. It no longer compares a creation directly after a deletion, which differs by design. R-141's fix adds one omitted key |
| `HeavyClientTest` | Weaker only if the test JVM's descriptor table is already that large, when equality cannot hold |
| `ScriptedQuorum` without the fan-out | As strict, since its scripts never had one. Q-100 is therefore covered only by a seed |
| `ChangeTracker.recordEpochBump` | Slightly weaker, by necessity. It allows one such record for each epoch with a refused expansion, so it misses a repeated change that itself causes that refusal |
| `AdminClients` | Accepts a refusal only with a tombstone. It does not check that the refusal was needed |
| `LaggingCoordinatorTest`, `KnownMarkerBugsTest` | The same assertions under a stock controller. The new test asserts the refusal, the remedy and the marker |
| `ForwarderTest`, `MetadataGrowthTest`, `TopicNameCheckTest` | As strict or stricter |
| `PeerMetadataTest` | Weaker with the product: under other controllers, a coordinator three records behind a peer now refuses in an outage. That is a known issue (T-16) |
| The three adapted reproductions of re-created topics | Each asserts the refusal's error and message, the creation after the healing, and its former result |
