# Keeping coordinator state consistent with its log

## Problem

A coordinator must not reveal a change that is not committed, and must not wait for one change
before it starts the next.

## Options

| Design | Cost |
|---|---|
| Apply a change when it commits | One replication round per change of a group |
| Run ahead, with versioned collections to read committed state and roll back, as stock does | Every structure is versioned, and every change is written once as a record and once as its replay |
| **Run ahead, hold every response until all earlier records commit, reload after a failed append** | A heartbeat can wait one round behind another group's commit. A failed append interrupts the rebalances of its partition |

Only the third was built; the choice was by reasoning, not measurement. An append fails when the
leadership moves, which reloads anyway, or when the partition cannot commit, when no group in it can
make progress either. Requests that arrive together share one batch.

Holding responses does not stop a deposed leader from answering a read when it has nothing to
commit, and an old offset makes a consumer repeat work. So OffsetFetch appends a tombstone for an
unused key. The price is one small batch per fetch, and no offsets while the ISR is below its minimum.

## What the comparison with stock found

All eight client configurations passed before `GroupDifferentialTest` existed. Its first run still
found four differences: SyncGroup 5 must name its protocol; a refused join has a null protocol name;
the first member epoch is 2; and an unknown KIP-848 group is GROUP_ID_NOT_FOUND.

## Refusing transactions

The Java client hides the message of an authorization error but shows that of UNSUPPORTED_VERSION.
librdkafka gives up only on the authorization error. The FindCoordinator version tells them apart.
