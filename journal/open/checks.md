# Suspicions and checks that are still open

The `leads-*.md` files have the verdicts on the other suspicions, and [changed-tests.md](../checks/changed-tests.md) those on the tests that fixes changed.

| Id | Subject | State |
|---|---|---|
| U-13 | A live quorum leader was replaced once at 1.2 million partitions | [Not reproduced](../checks/leads-quorum.md); it loses nothing |
| C-2 | The "Nul character" failure, and one failure of `./build verify` on 2 cores | [No cause found](../bugs/testing/C-002-nul-character.md) |
| U-7 | Under stock 4.0.2 controllers and faults, DeleteTopics of an existing topic once got UNKNOWN_TOPIC_OR_PARTITION | [Not reproduced](../checks/release-0.4.0-retest.md); probably a resend |
| D-48 | In random swaps with 0.2.0, leaders forgot deleted open transactions and refused their retries | Resembles the known issue; not traced |
| R-62 | Once after a heal, a former leader's Metadata returned to its earlier leader epoch for 0.1 s | No client failed; not traced |

`RandomFaultTest` runs no transactions with stock brokers, because of T-36.

## Since 0.3.0

- `mixed/all-stock-brokers-crash` left a partition offline once under load, and passed on an idle machine.
- `RandomFaultTest` with stock brokers failed once under load: an outage outlasted `delivery.timeout.ms`, and later batches got sequence errors.
- `RandomFaultTest` failed twice at 07002760, at a load of over 300. One run timed out before each transactional id had been fenced. In the other, all brokers were stopped over 6 s, and a partition
  stayed offline with diverged logs, which matches R-8. The harness now [applies the remedy](../checks/chance-failures.md#randomfaulttest-under-load) there.
- After a rollback, a stock controller did not end four reassignments. One all-stock control did not show that, although stock is known to do so after a new target ([check](../checks/relays-0.4.0.md)).
- A delegation-token case of `SecuredClusterTest` timed out once with an authorizer plug-in and a principal builder. That was not traced.
- `towline train` failed once on saturated cores, after an election. A broker once exited after a pause as its tester's shell ended, without a kept log.

## Since 0.4.0

- A KIP-848 consumer reported a revocation 6 s after another's assignment, 6 times in 270. That was not traced.
- By reading, a late InitializeShareGroupState after a deletion leaves state that fences a stock coordinator which creates that group again.
- Just after its restart beside stock replicas, a Towline broker answered four retries of older batches of a deleted range with OUT_OF_ORDER_SEQUENCE_NUMBER ([check](../checks/order-and-rollback-fixes.md)).
  That is probably the limit of a described producer state. It was neither confirmed nor compared with 0.4.0.
- While a broker without replicas was paused, a Java admin client got TOPIC_ALREADY_EXISTS within a second of that topic's acknowledged deletion, in 1 of 5 runs under heavy load. That was not traced.
- An independent test has only read bb40e0448. Only the script that found its bug has run against it.
- A redirect of an OAuth URL from HTTP to HTTPS ignores the JAAS entry's trust store, by an independent test's lead.
- The mixed variant of `RandomFaultTest` can fail through M-33 on an overloaded machine ([C-1170](../bugs/testing/C-1170-documented-refusal-fails-run.md)).
- A start after a crash replays aborted ranges without evicting any. They took up to five times `producer_state`, without an exit ([check](../checks/compaction-and-memory-retest.md)).
- The fault harness has no Java client before 3.9, and no transactions beside stock brokers.

## Known issues without an expected-to-fail test

Every other entry of docs/known-issues.md has one. An entry with several variants may have a test for only one of them.

| Entry | Why it has none |
|---|---|
| [Q-643](../bugs/quorum/Q-643-zone-loss-at-scale.md): the duration of a zone's failover, stop and return at 1,008 brokers, `safe-to-stop --rack` there, and a suspicion at the start of an overload | They depend on real processors |
| [R-660](../bugs/replication/R-660-uneven-leaders-after-failover.md): uneven leader traffic after a failover during a rebalance | Later runs did not reproduce it |
| librdkafka's [`list_groups`](../checks/operations-and-connectors.md#leads) omits a stopping broker's groups | A race that the client decides, in 6 of about 5,100 calls |
| A node of an earlier release keeps its bugs | It is no bug of this release |

These variants have none:

- [D-661](../bugs/storage/D-661-one-directory-delays-others.md): a file system that blocks the query of its free space holds the threads of DescribeLogDirs, which share groups also use.
- [M-1372](../bugs/migration/M-1372-checkpoint-misses-later-default.md): the three cases of combined nodes and bootstrap addresses.
- [R-62](../bugs/replication/R-062-isolated-leader-names-itself.md): the Java admin client, which was seen once, and ACLs that deny the brokers `Describe`.

## Other gaps

- No test covers four connections between tested parts: a quota's close listener, the compaction worker's permit, the catch-up's bounded client, and a combined node's read of the quorum in `towline checkpoint`. Each ran on real processes.
- By reading, D-1211 may remain in a topic that no longer compacts, and the repair of many removed segments reads a quadratic number of bytes.
- `quorum recover --compare` accepts an identical copy of the recovered directory as its comparison.
- One check [was lost when tests changed](../checks/remaining-fixes-and-removed-tests.md#changed-tests): a bound on the attempts of a listing without duplicates after a restart.
- A rebalance right after a burst of writes, beside an empty stock broker, needed 7 or 8 plans, with 2 to 3 times the least bytes, in 3 of 3 runs. It was not traced.

## Known only by reading

T-686 has a unit test, but was never run with Flink.
These leads come from the source of 0.4.0. They have no test, and were not checked against later changes.

- Readmission after a zone's pause was changed by reading, and has not run on 1,000 real brokers.
