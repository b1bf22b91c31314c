# The order of a share group's state

## Problem

Ten cases showed groups that skipped records, repeated confirmed ones or stalled (T-380 to T-386). A re-created group repeated its epochs, DeleteShareGroupState has none, a stock group coordinator resets
without raising its own, and a stored position did not say which log it belongs to. The frames and records must stay stock's. The rejected options were judged by reading, and none was built.

## An epoch that outlives a deletion

| Option | Verdict |
|---|---|
| A counter in a new record type | A new stored format, and it misses the groups that stock or 0.4.0 has deleted |
| The clock | A group raises its epoch more often than once a second |
| Keep a deleted group's epoch record | Stock lists the group after a rollback, and the records never go |
| The end offset of the coordinator's log | Chosen. Each increment of an epoch writes a record, whoever coordinates |

An epoch is an int32, so the offset is taken modulo 2^30. A deletion and a re-creation on both sides of that boundary get a lower epoch, which a Towline share coordinator still tells from the former one.
If a state with a higher epoch remains, members continue from it, and the group raises its epoch above it.

## A proof of order without an epoch

| Option | Verdict |
|---|---|
| Refuse a connection that is older than the state | A deposed coordinator that wakes from a pause opens a new one |
| Delete by an initialization with a special offset | A stock share coordinator stores that offset, and a stock group coordinator does not send it |
| Precede a deletion by an initialization | It needs memory, so a full broker could not delete |
| Refuse once, and accept the repetition on that connection | Chosen |

The state remembers one connection: the one that initialized it or was last refused. A write from another connection, a new initialization and a load make it forget that. A sender closes a connection
whose request has timed out, so a delayed request is never repeated. A Towline sender confirms its leadership between the refusal and the repetition. If a successor's state existed at the refusal, that confirmation fails,
and if it came later, the state has forgotten the connection. Stock and 0.4.0 repeat after COORDINATOR_LOAD_IN_PROGRESS without that confirmation, so only their delayed requests are excluded.
A group's initializations and deletions use one connection to each broker, since a pool would send the repetition on another.

The rule replaced the unstored initial offset by which 0.4.0 recognized a repetition. With the Java admin client, a reset or deletion mostly took under 0.15 s with a Towline group coordinator, and 1.8 to 2.6 s with a stock one. Release 0.4.0, which uses a pool, took 1.8 s to delete 200 partitions.

## Positions in a former partition or log

- **Missing state** is created at offset 0 with the state epoch 0, which any initialized state fences. So an outdated summary cannot reset a group. The leader cannot do this, since a deleted group looks the same to it.
- **A lost partition** is recognized by epochs alone. A recovery raises each leader epoch and partition epoch by at least 1,000, also in the coordinators' topics, and a partition that is added afterwards starts with a raised leader epoch
  and the partition epoch 0. The batch of a stored position has the epoch of its time. The leader epoch in a commit is optional, and a timestamp would depend on clocks.
- **A former log** needs the leader. Comparing the stored leader epoch with the log's epochs, as a consumer does, would repeat confirmed records in plain use.
  [A later decision](share-log-epochs.md) stores the log's epochs instead. [T-540](../../bugs/transactions/T-540-restart-of-share-position.md) keeps the stored epoch current, also at a reset.

## Checks

The simulator's `group-states` deletes, resets and consumes a share group while requests and responses between coordinators are delayed for up to 15 s and the coordinators move. It also runs the heartbeats of the three protocols.
`PlantedGroupStateBugTest` removes the repetition, the epochs and the order of streams heartbeats, and seeds catch each. The first 2,000 seeds passed with the fixes.
