# Independent test of the packed image, deferred work, listing claims and a zone's failure

This independent test read the code of 72bf20b2 and ran it as separate processes on one host. The comparisons are release 0.3.0 and stock 4.4.0.

## Finds

| Find | Runs | Without the trigger | 0.3.0 | Stock | Now |
|---|---|---|---|---|---|
| [Q-180](../bugs/quorum/Q-180-claim-outlasts-move-to-stock.md): duplicates in listings 70 s after a claimed partition moves to stock | 2 of 2 | Passes | Passes | Has no claims | Fixed, and the case passes |
| [Q-181](../bugs/quorum/Q-181-outdated-broker-list.md): a connected librdkafka client misses a returned broker's groups after 60 s | 2 of 2 (one restart, a rolling restart) | Passes | Fails | Fails at once | Open |
| No leader after two of three dynamic voters restart at new addresses | 1 of 1 | Passes with one new address | Passes | Passes | Unchanged |

The third is the documented cost of [Q-12](../bugs/quorum/Q-012-original-volume-restarts.md). The third voter logged `Not voting`, and `towline quorum trust` on it restored the quorum with its topic.

Two delays are within the guarantees:

- A forwarded change that a killed Towline controller never received timed out after 15 s under its stock replacement, and was not resent.
- On a volume of 400 MB, writing 220 MB directly after deleting 220 MB got a retriable refusal in one of two runs. A deletion freed its space after 2.1 s, and at once if the volume was full.

## No find

- **Metadata and snapshots.** Five brokers, one of them stock, ran 18 rounds of reassignments, cancellations, directory moves, ELR changes, deletions and re-creations, under a combined Towline node and under a stock controller.
  Each round restarted a broker after `kill -9` or SIGTERM, sometimes as stock. All brokers' Metadata and ELRs were then equal, and no acknowledged record was lost.
  The partitions, brokers and configs of all 821 snapshots equaled stock's replay of the controller's log.
- **Deferred snapshots.** With 60,000 partitions on six registered brokers without processes, pairs of those failed three times, while a Towline broker was killed and a stock one paused. All 29 snapshots equaled stock's replay.
  A follower's requests for the failover of a live stock leader changed nothing.
- **Deferred removal** freed the space after `kill -9`, and after a rollback to stock and back with the files still there.
- **Idle partitions.** Each of seven moves, and the write and the deletion of records around it, took at most 0.2 s.
- **A rack** of two brokers out of six, with 1,500 partitions, was paused, killed, and paused during a controller restart. All 8,890 acknowledged records were stored once.
- **Markers.** 72 transactions across this release, 0.3.0 and stock at `transaction.version` 0 were atomic, and `kafka-transactions.sh abort` worked.
- **Forwarding.** An unanswered deletion never removed the name's next topic across six swaps of the controller. With stock voters that were still registered as Towline, a delayed copy was not resent; under Towline voters it was.

Not run: relays, a real rebalance that makes stock brokers lag, and a failover request for a leader that has failed. The admission rule for stock brokers was only read: each of its waits is bounded.

## Changed tests

| Test | Verdict |
|---|---|
| `SlowControllerTest` (020b0004) | As strict for its subject. Its creation no longer overlaps the brokers' search for the successor |
| The set-up helpers (6dfe13ee) | Acceptable. They accept a duplicate error even without a timeout, so only tests such as `ForwardedChangeTest` would notice a change that runs twice |
| Tests with `disableBrokerTimeouts` (6dfe13ee) | The same assertions, but without suspicion. Follower reads under the default timeouts are left to the fault harness and `FollowerReadTest` |
| `BalancerTest`, `ClientCompatibilityTest`, the fault harness (6dfe13ee) | The same conditions, now awaited. A lost record still fails |
| `RetryComparisonTest` (96ab321d) | It follows the changed rule: an expected failure became an assertion, and the refusal is asserted only for recognized clients. The known issues state the cost |
| `RandomHistoryTest`, `KnownMetadataLagBugsTest`, `OutdatedWitnessTest` | Stricter |
| `LogFollowerTest`, `LatencyMonitorTest`, `ZoneCluster` | Adapted to the quiet period of 10 s, the time of a removal, and an apply delay |
