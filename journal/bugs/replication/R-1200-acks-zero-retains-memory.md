# R-1200: Requests of closed producers retain all of an isolated leader's `client_traffic`

- **Found by:** an independent test of the replication fixes.
- **Symptom:** The controller and one follower paused. About 250 short-lived producers with `acks=0` each sent 500 KB and closed, on a heap of 512 MiB.
  The leader's healthy partitions then served no consumer and refused large writes until the fault ended.
- **Cause:** A regression of [R-1140](R-1140-redirect-without-successor.md). Without a lease such an append waits for the high watermark, has no timeout, and retains its
  request after the connection's close. The redirect on isolation was its only bound.
- **Fix:** On a leader without a lease, an append with `acks=0` completes without an error once it is durable, in a queue of its own. It counts toward the backlog
  only when `acks=1` would acknowledge it, as before. Otherwise it would extend a handover, or replace the end of a backlog by a lower offset.
- **Same kind:** Producers with `acks=1` that gave up and closed filled the memory too, since each request stayed for its timeout of 30 s. Release 0.4.0 passed that case.
  A request that arrives without a lease now ends its wait when its connection closes.
- **Tried and undone:** in 80d1e75f8, isolation alone failed appends with `acks=0`, which closes their connections. [An independent test](../../checks/last-fixes-of-regressions.md) then lost acknowledged records of a kafkajs producer that mixes
  `acks=0` and `acks=all` on one connection, and `acks=0` records of healthy partitions.
- **Rejected, not measured:**
  - Completing `acks=0` at the append, or once durable also with a lease. Its wait is what slows its producer for a disk or a handover, and with a lease an ISR change ends it.
  - The cancellation that a Fetch uses. It also lets the server close live connections for memory, whose retries are R-1140's loss.
- **Cost:** The counters report the stored batch of a closed connection as an error. Open connections still retain their waiting requests, and a request that arrived with a lease stays until its timeout.
- **Test:** `IsolatedBrokerTest.isolatedLeaderReleasesAnAppendWithoutAResponse` and `.isolatedLeaderReleasesOnlyTheAppendOfAClosedConnection`. The two `.releasedAppend` tests check the backlog.

## Results on real processes

One run each.

| Case | 0.4.0 | a21d97695 | With the fix |
|---|---|---|---|
| Short-lived `acks=0`: records consumed from the healthy partition | All | None | All, also in a pause of 40 s |
| Short-lived `acks=1`: a write of 500 KB to the healthy partition | Succeeds | Times out (with only the fix for `acks=0`) | Succeeds, also in a pause of 40 s and with `acks=all` |
| kafkajs with `acks=0` and `acks=all`: acknowledged records lost | 6 to 10 (the independent test's run) | Not run | 0, and no duplicate |
| librdkafka with `acks=0` in that run: records lost | 0 (the same run) | Not run | 0 |

R-1140's own case lost nothing in three runs. In a fourth, on cores that a build also used, a leadership moved, and each kafkajs producer lost 1 or 2 records of its first send, before the pause.
That matches [T-33](../transactions/T-033-kafkajs-after-leader-move.md), but its logs were not kept. With the leader cut off from the controller alone, which moves it, each kafkajs producer lost 4 to 6 records (two runs).
It lost 4 or 5 on 0.4.0, 5 on stock, and 0 to 3 on a21d97695.

## Producers of a leader that reaches no node

Such a leader also keeps its `acks=0` producers, whose records its successor lacks. Three librdkafka producers wrote during a network partition of 25 s, one run each:

| Records per second | Lost on 0.4.0 | Stock 4.4.0 | a21d97695 | With the fix |
|---|---|---|---|---|
| 2 | 9 | 53 | 52 | 54 |
| 20 | 54 | 509 | 511 | 514 |
| 100 | 2,510 | 2,445 | 2,499 | 2,466 |

So Towline equals stock, and is worse than 0.4.0 for slow producers. That stays, as a part of [R-62](R-062-isolated-leader-names-itself.md). Only a closed connection makes such a producer refresh its metadata.
The leader cannot tell this fault from a pause of the other nodes, in which a close loses records that would otherwise commit. No promise covers `acks=0`.
Closing only connections that have never expected a response would protect kafkajs's acknowledged records. It was not built: it would trade one loss of `acks=0` records for another.
