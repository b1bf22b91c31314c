# Independent check of tiered storage

A test that was independent of the implementation read the uploader, retention, deleter, readers and stores at c0094bbd, and ran real processes: one controller and up to three brokers, Towline and stock 4.4.0.
A model held each acknowledged record. After each step, librdkafka read all of them in both isolation levels, and the start offset and six timestamp lookups were compared.

## Finds

| Bug | Trigger | All-stock | State |
|---|---|---|---|
| [D-200](../bugs/migration/D-200-stock-reads-discarded-lineage.md) | An unclean election inside an uploaded segment, then a stock leader | In one of two variants | Fixed for Towline's uploads |
| [D-201](../bugs/storage/D-201-damaged-remote-index.md) | A damaged transaction index or time index | Not run | Fixed for Towline's stores |
| [D-202](../bugs/migration/D-202-shorter-copy-hides-longer.md) | A leader change during an upload, then a stock leader | No | Fixed |
| [D-203](../bugs/replication/D-203-follower-chases-local-start.md) | A follower's restart while segments stay local for under a second | Not run | Fixed |
| [D-204](../bugs/migration/D-204-stock-skips-uploads-after-enabling-again.md) | Enabling tiered storage again under a stock leader | Yes | Open in stock |
| [D-205](../bugs/storage/D-205-late-write-outlives-topic.md) | A store that completes a write after more than four copy timeouts | Not run | Open |

The states are those at the end of this check. The later fixes in each bug's file have had no independent test.

## Without a find

- 32 random steps of swaps, rollbacks, kills, moves and DeleteRecords in mixed clusters, with transactions that span segments.
- An empty local log through moves, kills of both replicas, a rollback and a swap after `kill -9`, and a lost replica directory.
- Unclean elections between segments; retention by size and age; disabling and enabling under a Towline leader; a topic that was once compacted.
- A flipped bit in a record or a base offset, a truncated segment and a missing offset index, none of which gave a wrong record.
- SeaweedFS paused during writes, a shutdown, a kill, and the deletion and re-creation of a topic. No producer was blocked, and no object remained except those of D-205.
- A kill during uploads, and deleted topics whose replicas and metadata leaders were of either kind. No object remained.
- Without `unstable.api.versions.enable`, the refusal and the topics equal those of 0.3.0.

## S3

`S3Store` was read against the API reference of GetObject, PutObject and DeleteObject: inclusive ranges and `Content-Range`, 404 and 403 for a missing key, `Content-MD5`, and deletion of a missing key.
Directory buckets do not support `Content-MD5`, which the manual now says. Nothing was run against AWS.

## Changed tests

`StockFiles` and `StockConversionTest` only pass a new argument. `TieredSwapTest` no longer checks `read_committed` on a new stock replica, which D-180 explains; it checks that on the next Towline leader. No test from before the feature became weaker.

## Not checked

Stock 3.9 and 4.0, other plug-ins, authorizers, quotas, share groups, a full disk, power loss, and the speed targets.
