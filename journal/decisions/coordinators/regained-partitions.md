# Transactions of a member that has regained a partition

## Problem

A KIP-848 client loses and regains partitions on a background thread, so its application can commit former records at the current epoch
([T-84](../../bugs/transactions/T-084-commit-of-regained-partition.md)). Release 0.3.0 kept one flag in memory for each member that had expired.
With Java 4.4 on real processes, a coordinator's restart gave 120 outputs for 60 inputs, and a consumer with two producers gave 90.

## Options

| Option | Result |
|---|---|
| Refuse an offset that is not above the stored one | Not built. It misses a batch that another member processed in part, and refuses rewinds and unchanged positions |
| Mark every newly assigned partition until its offset is fetched | Not built. An application that sets its own positions would have its first transaction refused after every start |
| Store the mark in a tagged field | Not built. Towline adds no tag to stock's formats |
| Mark what any member gains after a coordinator's load | Failed `acceptsATransactionalCommitOnlyUntilTheMemberHasReleasedThePartition`, whose new member had lost nothing |
| Mark what a member gains after it may have lost a partition, and store the mark in the assignment epoch | After a plain rebalance, it refused a valid transaction of a Java application that seeks in `onPartitionsAssigned` |
| The same, but only after an expiry, or if the member had fetched that partition's offset under its id in its earlier ownership | Chosen |

The stored epoch is 2^30 higher. By reading, stock and 0.3.0 take it for a future epoch, and refuse that partition's commits only at an outdated member epoch.
Clearing a mark writes the member's assignment once more.

In 0.3.0, any `requireStable` fetch without a member id cleared all marks of the group. Such a fetch now counts only for the partitions that it names,
and only if the client id and host are their owner's. It need not be stable, so librdkafka with `read_uncommitted` clears its marks too.

## What cannot be decided

An application that sets its own positions never fetches offsets, and repeats an aborted batch from the same position. One that wrongly seeks to its aborted batch sends the same requests.
Refusing both for ever would stop the first, so one refusal clears the mark. Likewise, no request says whether a batch was polled before or after the member's latest fetch.

Without an expiry, Java 4.0 releases a partition in the background if it has no rebalance listener, whereas Java 4.4 waits for `poll`. An application that fetches a partition's offset at its first assignment,
and seeks at the second, sends the same requests as a Java 4.0 application with former records. It has one transaction aborted, which is the lesser error than 30 outputs for 20 inputs.
A new coordinator does not know what a member has fetched. Assuming a fetch would refuse valid transactions after every rolling restart, so it marks nothing of its own until the next fetch.

A rejoin has the fields of a first join. Only the coordinator that refused the previous heartbeat can tell them apart, and stock's records keep nothing of a removed member.
