# Independent test of the data path

It covers catch-up fetchers, direct I/O, `sendfile`, chunked TLS, compaction with a spill file, stored indexes and the reserve, at 72d786c2, on real processes and ext4.
Crashes were `kill -9`, so no run lost the page cache.

## Finds

| Bug | Result, and failed runs | Without the trigger | 0.3.0 | All stock | After the fix |
|---|---|---|---|---|---|
| [D-160](../bugs/storage/D-160-responses-exhaust-descriptors.md) | The broker exits with 18 slow consumers; 2 of 2 | No growth of descriptors | None | None | None with 40 consumers |
| [D-161](../bugs/storage/D-161-unread-response-holds-deleted-segment.md) | 240 MB of deleted segments stay allocated; 2 of 2 | 0 | 0 | 0 after its deletion delay | Open. 0 after the idle timeout |

After an unclean election, which the guarantees exclude, a truncation changed 72,058 of the 81,967 bytes of a response that a socket had already accepted. A larger response ended in a closed connection.
Stock delivered both responses, with changed bytes. Each ran once.

## No find

- Four runs of 60 to 80 s had reassignments, moves between directories, and kills of one, two or all four brokers, under idempotent producers and consumers that checked each byte.
  The topics were unlimited, expiring, and compacted with five times the keys that fit the buffer. Each replica then led and served the acknowledged records, and so did stock 4.4.0 (three runs) or 0.3.0 (one) after a rollback.
  One run started on 0.3.0 and was upgraded by kills, with TLS between brokers. Another also had TLS clients.
- A leader had a flipped bit in a record, a batch length or an index file, or lost or emptied its index file. Reads and searches by timestamp were right. A new replica that copied a damaged record joined the ISR.
- Producers filled three tmpfs volumes. After five kills of full brokers, two topics moved to a fourth. All acknowledged records were read, and writes resumed.
- Responses that a killed broker had left in its sockets were unchanged after its recovery, also when the segments had been evicted from the page cache first.

Transactions in a spilled compaction, a catch-up from a stock leader, and XFS were not run. By reading, damage between a range's verification and its `sendfile` is served.

## Changed tests

| Test | Verdict |
|---|---|
| `KnownMemoryBugsTest`, now `StoredIndexesTest` | Sound, but a different bound: under 20 loaded entries for each segment, in place of no growth with their number. It adds lookups of every offset and timestamp |
| `TombstoneReplicationTest.keepsItsLogUntilTheVolumeHasSpaceForAStray` | Stricter in space. It allows 40 more exchanges for the rejoin |
| `TestLogs`, `LogStoreCrashTest`, `LogStoreTest`, `CompactorTest`, `TrafficMemoryTest` | As strict. They pass new arguments, or intercept a renamed method. The crash test runs without a reserve |
| `HeavyClientTest.startsWithADescriptorTableThatNoConnectionEnlarges` | Sound: a table of at least the limit never grows. If the node inherits such a table, that run cannot notice a broken launcher |
| `HeavyClientTest.servesOthersWhileFetchResponsesAreUnread` | Sound, with unchanged assertions. Its stalled responses now have 1 MB from the cache, so no test there stalls a large copied response, as TLS would. The new test for file regions has one segment, and passes with D-160 by reading |
| `LogModel`, `ScriptedBroker`, `PlantedTransactionBugTest` | As strict. The model now also covers the three write modes |
| `field/full-disk-with-reserve-file` | As strict: it requires the refusal or the exit, the restart and new writes. It reads no records back, as before; the run on full volumes above did |
| `storage/recreated-topic-after-failed-move`, `replication/upgrade-omits-directories` | As strict. A reserve of 0 keeps their trigger, and no assertion changed |
