# Independent test of listing delegation, share log epochs and abandoned changes

An independent test ran build 187d8c as separate processes, with one controller and up to three brokers. It covers 03ab19c94, 1fccd27ba, 84f655f72 and 8630755e6, and has two finds:
[T-750](../bugs/transactions/T-750-delegation-omits-own-groups.md) and [T-751](../bugs/transactions/T-751-position-at-log-start.md).

## Find 1: a delegation does not end while its client id keeps listing

Broker 3 restarts once. Clients then list 12 groups every 10 s. Two runs, of 92 and 131 s, agree. Without the restart, every result is right.

| Client | This build | Release 0.4.0 |
|---|---|---|
| kafka-python asks each broker with `broker_ids`, under one client id for each broker | From 60 s on, no response has the 4 groups of broker 3 | Complete |
| librdkafka's `list_groups`, while another client with the default id calls `list_consumer_groups` | 16 entries, 4 with errors, to the end | The same for 60 s, then exact |
| kafka-python reads each group's offsets at the broker that has listed it | `NOT_COORDINATOR` for 4 groups, to the end | The same |

- **Promise:** a listing has every group, and each once from 60 s after the return.
- **Cause:** `CoordinatorListings.delegatePartitions` renews a delegation without bound, and the delegate accepts an id that never asks it. It also lists accepted partitions in ListGroups version 0.

## Find 2: T-385 remains for a position at the log's start

A follower stops at offset 5. Retention or DeleteRecords empties the leader's log at offset 10, and the group fetches. The follower wins an unclean election, gets 10 records and restarts.
The group never gets offsets 5 to 9. That happened on 3 of 3 topics in two runs, and on 0.4.0 too. Without the deletion, it gets them.

- **Promise:** a share group skips no record. The known issue names only groups that have not fetched since a reset or an upgrade.
- **Cause:** `FormerLogs.describeEpochs` finds no epoch below the position, and a write without epochs clears the stored ones.

## Other runs

| Run | Result |
|---|---|
| 14 listers of Java, librdkafka and kafka-python, with shared, own and changing ids, through 3 pauses, 2 kills and 4 restarts | 4,307 successful listings; 1,110 had duplicates. 28 omitted groups, all of kafka-python clients that had run through the first kill. A separate run reproduced that as [Q-181](../bugs/quorum/Q-181-outdated-broker-list.md) |
| The same listers through a rolling upgrade from 0.4.0, with a pause and a kill | 676 successful listings; 305 had duplicates, and none omitted an entry |
| Two share groups through 15 broker swaps: 0.4.0, this build, stock 4.4.0, this build, 0.4.0, this build | All 22 reads were exact, and no position restarted |
| A share group on a compacted topic with 6 leader changes, then two rebuilt replicas as leaders | Exact |
| An unclean election and a restart, with and without an unacknowledged record below the divergence | Exact. The surviving acknowledgements were kept |
| 125 abandoned config changes at a paused controller: single, first of their key, large, pipelined, or behind a read | None ran after the later change. On 0.4.0, 28 did |
| 1,800 pipelined, conflicting changes of 6 connected direct clients | All succeeded |

## Verdicts

The tests were judged by reading. None was run without its fix.

| Commit | Change | Tests |
|---|---|---|
| 03ab19c94 | Causes the first two rows of find 1 | Two are weaker. `listsEachTransactionOnceAfterAMove` lost its listing by the Java client after the restart, and `assertDelegation` checks completeness only in the attempt that delegates. `listsEveryGroupAfterAPauseWhetherOrNotTheClientKnowsTheBroker` no longer requires the returned broker alone to list its groups. No test requires a delegation to end. The new assertions need the fix |
| 1fccd27ba | Holds, except for find 2 | Stricter: an expected failure became an assertion, which needs the fix |
| 84f655f72 | Only a test | As strict. It adds a wait and keeps the assertion |
| 8630755e6 | Holds | Changes no test. The new one needs the fix, but passes without it if the controller takes over 1 s to read the request |

## Not tested

- Go clients, whose modules were unavailable.
- Long-lived kafka-python admin clients kept failing with `KafkaConnectionError` after a killed broker's return, while new ones succeeded. That was not compared with stock.
- By reading, find 2 also affects a new group that starts at `latest` on an emptied partition.
- A replica that has copied a compacted log from a stock leader has later epoch starts than its peers. By reading, a position in that gap can restart too early under the next leader.
- A broker that applies its fencing and unfencing in one image would count itself as established.
- Direct clients with TLS or an authorizer plug-in, and share groups on tiered topics.
