# Identifying the log of a share group's position

## Problem

An unclean election gives the offsets of lost records to new ones. A leader recognized that only if it had seen the election, or if its log still ended below the group's position ([T-385](../../bugs/transactions/T-385-position-in-former-log.md)).
The stored leader epoch is no evidence, since stock and 0.4.0 keep it while they continue in later epochs. Stock's records have no other field for it.

## Options

The rejected options were judged by reading.

| Option | Verdict |
|---|---|
| Each replica stores the unclean elections | It misses a replica that was down or is added later |
| The share coordinator marks the states when it sees an election | It misses one in an outage of the whole cluster, where most happen |
| Mark the stored leader epoch as current | It cannot locate the divergence if the log lacks that epoch, as after two alternating elections |
| A tagged field | Towline adds no tag to stock's formats |
| **Each write carries the log's latest epochs, as batches below the start offset** | Chosen |

## Decision

A write starts with the last four epochs of the records that the state describes, with their start offsets and the end offset (`ShareLogEpochs`). Their batches have negative offsets.
Two logs with a record of one epoch at one offset are equal up to it, so the next leader computes the first offset at which its log differs, as a follower does. It needs no knowledge of elections.
The group restarts there, and keeps its acknowledgements below it. Those were lost before.

- **Only updates store the batches.** Stock and 0.4.0 discard a batch below the start offset when they merge an update, but stock passes a snapshot's batches to the leader, which refuses them. So an update follows each snapshot.
- **A record without them clears them.** After a write by stock or 0.4.0, as leader or coordinator, the former rules apply until a current leader loads the state.
- **Only a Towline coordinator gets them.** Stock's development branch refuses a write with a negative offset.
- **A leader that loads a state without them writes once,** so an idle group has them after one fetch.

If the log has none of the four epochs, the group restarts at the first one's start, or at the end of the log's previous epoch if that is lower. That is too late only if the logs had diverged before all four.

## Resets

Only a leader knows the log's epochs, but a reset needs no more than an upper bound: a record below its offset with a later epoch was written after it. The options were judged by reading.

| Option | Verdict |
|---|---|
| Trust the epoch in the share coordinator's image | It can lag behind a clean election. The next leader would undo the reset and repeat confirmed records |
| Ask the partition's leader | It needs a new request, and fails while the partition is offline or has a stock leader |
| Store the reset at once, and its epoch once that is confirmed | A crash or an election between the two leaves the bug |
| **Wait until the image has all committed metadata, and store its epoch** | Chosen |

A reset to a positive offset therefore takes a query of the controllers, and fails retriably without them. So does a leader's restart of a lost position. A write or another reset during the wait makes it start again.

## Deleted records

A leader keeps the stored epochs below its log's start (`RetainedEpochs`). Records that were deleted before any leader described them count toward the log's first epoch.
A log with that epoch is equal below it. In any other log the group restarts at the first of those records, none of which it has received, unless that log has deleted them too.

## Cost

Each write and its record grow by 40 to 100 bytes, and a state counts 160 bytes more toward the memory of groups. Throughput was not measured.
