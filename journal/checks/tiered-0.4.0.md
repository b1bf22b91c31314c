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

The states are those at the end of this check. The [second check](#second-check) followed the later fixes.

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

## Second check

A second independent test read the changes after 06c3cfa2, and ran real processes at 684ebd5e and at 3162b251, which served tiered topics by default.

Random runs used three brokers with two log directories each, an idempotent and three interleaved transactional librdkafka producers, and a cache of 1 MiB with chunks of 4 or 16 KiB, so that arrays were reused.
During and after each fault, consumers read from random offsets in both isolation levels with three fetch sizes. Their records, the start offset and timestamp lookups were compared with a model.
Each find below was then reduced to a case that showed it twice, and that passed without its trigger.

| Find | Trigger | All-stock | State |
|---|---|---|---|
| A stock leader shows aborted records as committed | Towline uploads a segment at whose end two transactions are open, and the later one aborts first. A fetch ends between their first records. The later one's index entry has its own first offset as the last stable offset, which ends stock's search | No | Open |
| No remote record of any topic is readable after a restart | `remote.storage.enable=true` and a local retention on `__remote_log_metadata`, which Towline then tiers. Turning it off repairs nothing | No: stock exempts that topic | Open |
| A deleted key returns | The cluster's default `log.cleanup.policy` becomes `compact`. A tiered topic's local tombstone expires, and its remote value stays | No: stock refuses the remote offsets instead | Open |
| A leader change deletes records | Tiered storage is turned off while a follower's local records start later than its leader's. Those between then have one copy | Yes | Open |
| A stock leader's timestamp lookup skips all remote records | DeleteRecords removes the greatest timestamp of the first remote segment | Yes. Towline leaders answer correctly | Open in stock |

One mixed run kept a deleted partition's objects for the 60 s that it waited. Both replicas were stock, and the leader was killed at the deletion. That was not reduced or repeated.
The mixed runs also showed aborted and discarded records on stock leaders that match D-180 and D-200; only one of these was traced to its index.

### Without a find

- Five all-Towline random runs: kills of one and of all brokers, pauses, empty disks, moves between brokers and directories, DeleteRecords, unclean elections below the tiered end, and disabling and enabling within 0.1 to 3 s.
- In those runs: flipped bits and truncations in time, transaction and leader-epoch indexes; rack-aware consumers; SeaweedFS paused beyond the read and copy timeouts; and a topic's deletion with a kill, after which no object remained.
- Five mixed random runs, one with `compression.type=gzip` on the brokers, gave no wrong answer that was traced to a Towline leader.
- A `read_committed` share group over remote records; retries of deleted and of remote batches on a replica that started from the store; and turning tiering off and compaction on in one change.
- Enabling again under a stock leader with a Towline follower (D-204), and `preflight` with an unknown store or metadata manager.
- A start of 0.3.0 on a tiered replica, which is unsupported, kept that replica out of the ISR and lost nothing.

The first runs' timestamp lookups were weak, since markers had later timestamps than all records and answered most of them. Only the last all-Towline run had later records than markers.
It ended after seven steps, at a lookup in a damaged time index, which gets the documented error. The states above are those at the end of this check.
The first three finds were then fixed as [D-206](../bugs/migration/D-206-later-abort-ends-search.md), [D-207](../bugs/storage/D-207-tiered-metadata-topic.md) and [D-208](../bugs/storage/D-208-compaction-of-tiered-log.md), and their cases passed. The others are [D-209](../bugs/replication/D-209-leader-change-after-disabling.md) and [D-210](../bugs/migration/D-210-stock-lookup-skips-remote-records.md).

### Not checked

The start-up checks were only read. No run forced a late shorter copy, or a write that the store completes after its deletion.
Stock 3.9 and 4.0, other plug-ins, damaged offset indexes, a full disk and power loss were not run.
