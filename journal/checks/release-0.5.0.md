# Stored formats of release 0.5.0

## What is stored that 0.4.0 (b64af27d) did not store

The last column names the archive in [fixtures/releases/formats](../../fixtures/releases/README.md#examples-of-single-formats) that has an example.
The list comes from the changes of the format tables in docs/, of the classes that encode files and records, and of the names that start with `towline`.

| Format | Commit | Archive |
|---|---|---|
| The offset of each log's start state, at the end of `towline-checkpoint` | 6002469a | `0.5.0-start-state-offset.zip` |
| Each log's matched epoch, after those offsets | 033b9eaf | `0.5.0-start-state-offset.zip` |
| The write-ahead log's Append with change number -3, the matched epoch | 033b9eaf | `0.5.0-matched-epochs.zip` |
| 2^33 subtracted from a matched epoch before a follower's first fetch | 3cbe3e20 | `0.5.0-matched-epochs.zip` |
| `towline-checksums` | c7c3ddb5 | `0.5.0-compacted-checksums.zip` |
| The key `towline.handover.*`, and level 2 of the feature `towline.leader.handover` | 3397ca78 | `0.5.0-handover-request.zip` |
| The registered feature `towline.session.timeout` | d8e48b0e | `0.5.0-handover-request.zip` |
| RECOVERING as the mark of a running leader's `acks=1` backlog | 46aa86f0 | `0.5.0-backlog-mark.zip` |
| A controller registration without endpoints, which replaces an unregistration below `metadata.version` 4.4-IV2 | c85cd1ee | `0.5.0-controller-placeholder.zip` |
| A negative leader epoch in the share state of a reset | 0ad6930f | `0.5.0-share-epochs.zip` |
| The log's epochs as batches with negative offsets in a ShareUpdate record | 1fccd27b | `0.5.0-share-epochs.zip` |

These changes store new values or sequences in formats that 0.4.0 has:

| Change | Commit | Archive |
|---|---|---|
| A new share group's epoch starts above its log's end offset, after the tombstone of a classic group | 300e1352 | `0.5.0-share-epochs.zip`; no test asserts either |
| A Remove entry that removes nothing, before the first write of an empty log bypasses the write-ahead log | b744639a | None: it needs a crash during that write. `LogStoreCrashTest` simulates one |
| Producer id -1 in row -4 also marks evicted aborts, not only converted ones | b8e738e8 | None: it needs aborts that fill half of `producer_state`. `TransactionStateTest` simulates them |
| Tombstones that delete the former group of a reused id | 86889ff9, e62660f5 | None: it needs a rollback to stock. `ReusedGroupIdTest` writes such logs |

Two kinds of file hold no state. `towline-ballast.N` (cff212a0) keeps an inode, and `towline-ballast` grows with the write-ahead log (1aadbe63).
No release writes `BASE.log.truncated`: a446e620 added it, and 5ea91775 removed it.

## What is only sent

[Peer signals](../../docs/reference/peer-signals.md) describes these.

| Signal | Commit |
|---|---|
| The approval of a handover in a heartbeat | 3397ca78 |
| The exempt topics in a heartbeat | 7cbe39c3 |
| AlterPartition with the state RECOVERING | 46aa86f0 |
| The matched epoch in a log comparison | 033b9eaf |
| The client id `towline-cli`, and the balancer's query `topology` | 23dc7149 |
| The order of forwarded changes in Envelopes | 3918be61 |
| A share member's lease in ShareAcknowledge | 51b3b14e |
| The query for a share state's log epochs | 1fccd27b |
| The delegation of a listing | 03ab19c9, 2aed362b |
| The key `towline.status.leader.findings` | aafc2873 |

## Whether the tests depend on the formats

Each example first decodes its format from the archived files. A build was then changed to ignore eleven formats: rows -9 and -11, the assignment epoch's mark, `towline.exited.*`, the repeated ids,
the start state's offset, the matched epoch's entry, `towline-checksums`, `towline.handover.*`, the backlog mark and the share state's log epochs. In one run, each of those eleven examples failed at its check of the behavior.
The controller's placeholder has no reader of its own to remove. The matched epoch in the checkpoint, its mark for a first fetch and the registered features are only decoded; no behavior is checked for them.
