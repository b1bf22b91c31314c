# Independent test of the fixes of groups, listings and access control

A test that was independent of the implementation ran commit 70f2e4a2 as separate processes with three controllers, and release 0.4.0 for comparison. Each find passed in a control without its trigger.

## Finds

| Find | 70f2e4a2 | 0.4.0 | Outcome |
|---|---|---|---|
| Suspect share records starve their broker's other partitions | 4 of 4 runs | 0 of 3 | [T-620](../bugs/transactions/T-620-suspect-records-starve-partitions.md) |
| With a delivery limit of 2, redeliveries run at one record a second | 2 of 2 | 0 of 2 | [T-621](../bugs/transactions/T-621-slow-redelivery-at-limit-two.md), open for abandoned records |
| A broker never starts if its authorizer reads from it | 2 of 2 | 0 of 1 | [N-622](../bugs/network/N-622-authorizer-reads-own-broker.md) |

## Runs without a find

- 24 KIP-848 members with patterns under a plug-in, with 3 pauses, 3 kills and 5,392 of 15,488 responses dropped: no fence, second owner or unassigned partition.
- 752 librdkafka listings during an upgrade from 0.4.0: none omitted a group without an error. 35 failed, and 677 had duplicates, which is a known issue.
- 23 operator commands, mostly with only `Describe` and `Alter`, also with paused and restarting controllers, had the right exit statuses.
- With new, 0.4.0 and stock brokers, 6 share groups got all 900 abandoned records within 1.4 s. Eight scenarios of 30,000 records lost none.
- 60 kafkajs and kafka-python transactions with minimal ACLs under a plug-in, and 10 notations of a denied host. A denial of `::127.0.0.1` also denies 127.0.0.1.

## Review of changed tests, by reading

- 1f774a2f is at least as strict, and 640d2b0c is stricter. As before, `applyChange` accepts a duplicate error if the cluster has any stock node, or if any connection of that admin client has closed.
- b84b6df8 weakens `GroupReadTest`. `listsEachTransactionOnceAfterAMove` lost its broker restart, and two tests now expect duplicates where they required none. The known issues list that cost (T-22, Q-181).
- `AssignorTest`, `InFlightRecordsTest`, `ExtensionTest`, `NodeGrantsTest`, `ExpectedChecksTest`, `OAuthAuthenticatorTest` and `PatternRefreshTest` are equivalent or stricter. The edits of `ShareIsolationTest` in 51b3b14e were only skimmed.

## Leads that were not run

- Only read: the mass expiry of 53c0cd75, 0d07e22f at scale, the retention of e5e157d6, the cut-off coordinators of 6be224e6 and d9cf284a, 38ecf398, 2c374452, and the failing plug-ins of b32eae7c.
- Under a plug-in, members with different topic permissions could change a pattern's topics at each rescan (71961283).
- `skipConfirmation` lets a deposed controller deny by outdated ACLs (36a5ed5b).
- A new broker sends a query, not a forward, to a 0.4.0 broker that the client does not know. That one returns nothing for a partition of leader epoch 0.
