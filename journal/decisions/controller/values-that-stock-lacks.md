# Values that a stock release lacks

## Problem

Towline accepts what Kafka 4.4 does, beside nodes of 3.9 and 4.0 and before a rollback to them. Independent tests found a lost config, a corrupted ACL ([M-440](../../bugs/migration/M-440-snapshot-stores-unknown.md))
and two failed rollbacks ([M-441](../../bugs/migration/M-441-rollback-after-share-groups.md)). `StockRelease` now lists what each release lacks.

## UNKNOWN in a snapshot

A refusal while such a node is registered does not suffice. The value can be stored before a rollback, and controllers do not register below `metadata.version` 3.7.

| Option | Verdict |
|---|---|
| A broker copies the metadata again, and a controller refuses to start | Not built. A sole voter has no remedy, and a stock leader sends the same snapshot to a Towline follower |
| Treat the snapshot as damaged, and repair it from the peers | Not built, for the same reasons |
| **Restore the value when a snapshot is loaded** | Chosen. No controller accepts UNKNOWN, and the supported releases lack one config resource type and one ACL operation, so the original is certain. `UnknownValuesTest` fails once `StockRelease` lists a second one |

It was wrong to restore a config from every snapshot: only 3.9 applies a later deletion to it ([M-721](../../bugs/migration/M-721-upgrade-restores-deleted-config.md)).
A wrong guess was that 4.0.2 also drops the keys that it does not know. Of the three releases only 4.4.0 has that filter, and it drops only keys that Kafka has removed, which Towline ignores.
`StockSnapshotTest` passes each type of state, each topic and group key with a default, and each combination of ACL values through a snapshot of each release.

## Features before a rollback

| Option | Verdict |
|---|---|
| Refuse `share.version` until `metadata.version` excludes the older releases | Not built. It is one rule, but stock 4.4 has none like it, and it does not help a cluster that has enabled the feature already |
| **A snapshot after each downgrade** | Chosen for controllers. Stock starts from the latest snapshot, so it never replays the former level |
| Remove share groups' records from one replica | Not built. The replica would differ from its leader, and fetch newer ones anyway |
| **`towline checkpoint` refuses** | Chosen for the rest. No directory stores which release will start, so by default it checks each one that can run the `metadata.version` |

By their classes, 4.0.2 knows no record of streams groups and skips them. By reading, 3.9.1's coordinator skips those of both kinds.
