# Independent test of the repair of several damaged segments

It ran on e75036d8c, on real processes, for about 20 minutes. It covered 48212fdc4 ([D-1360](../bugs/storage/D-1360-exact-repair-after-import.md), [D-1361](../bugs/storage/D-1361-dependent-damaged-segments.md)).
"Before" is build 8682ce, which lacks that commit. Each log is compacted and has three replicas, and broker 1 leads.

## Finds

| Find | Runs | Before | In 0.4.0 |
|---|---|---|---|
| 1. A repair drops keys that an in-sync replica has (RP12, ST1) | 2 of 2 | Kept | Dropped, also with one damaged segment |
| 2. The repair of a removed segment file ends the broker with 70 (RP12, ST12) | 2 of 2 | The same | The broker runs, and the offset was unreadable after 3 s |
| 3. Two damaged segments stay unreadable if the first has over 200,000 keys (RP12) | 2 of 2 | Repaired | Repaired (zeroed files) |

1. Broker 1 has zeroed ranges in two segments. Stock broker 2 has lost the earlier one, and broker 3 is intact. Both have a gap in the later one.
   The later segment's repair takes broker 2, which is first in the assignment, and with it that broker's gap for the earlier one. Consumers then miss those keys, and no error names them.
   Candidates are ranked only at the later segment's damaged offset, and an unreadable record counts as no unexplained key. This reopens [D-560](../bugs/storage/D-560-repair-imports-lost-records.md).
   Nothing was missing with the order 1, 3, 2, with one damaged segment, or with broker 2 intact. A Towline broker 2 discards its incomplete log, and nothing was missing either.
2. One sealed file is removed under the running broker, and the peers have compacted all of its records. The replacement has only a filler, and so no timestamp.
   `SegmentRewrite.replaceSegments` then reads the removed file's modification time, and the `NoSuchFileException` fails the data directory. If the file is zeroed, or the peers keep a record of it, it is repaired.
3. Two segments are removed or zeroed, and both peers are intact. The first has 210,000 keys. The second has a gap, and the tombstone of a key that was never written.
   At `MAX_KEY_COUNT`, `CopiedDependencies` counts every tombstone as a dependency, which D-1361 does not say. With 190,000 keys, the repair took under 2 s.

## What held

Six runs wrote 360 random logs of values, tombstones and transactions, and damaged 2 to 9 records, headers or ranges in each. One run removed files too.
Broker 1 was killed 12 times, 6 of them during repairs, and a peer 8 times. After 516 repairs, 352 logs had the committed values under `read_committed`, on broker 1 and on a new copy.

The other 8 stayed unreadable with D-1361's message. They were among the 120 logs whose peers both compacted and whose leader was not killed.
With the seed that left 4 of 60 unreadable, the earlier build and 0.4.0 repaired all 60 correctly.

## The new random test

It can hide a failure. No existing test was changed. These results are for 100 seeds on a patched copy.

| Patch | Seeds that fail | Seeds that end early | Directed tests that fail |
|---|---|---|---|
| None | 0 | 13, and 6 of the default 30 | 0 |
| Earlier damaged segments are not replaced | 2, and 1 of the default 30 | 13 | 1 |
| No peer is refused for a dependency | 0 | 0 | 2 |
| No peer is refused for a marker | 0 | 1 | Only the expected failure, which passes then |
| A peer is refused for any copied batch of an earlier segment | About half | 12 | Not examined |

- The early return is reported as a pass, has no upper bound, and checks no table. It tests the log's shape, not the cause of the refusal: one seed took it without the rule for markers.
- No test shows a wrong result without the rule for markers, which is the only cause of 12 of the 13 early returns.
- A peer compacts before the last attempts, which ends most waits for a tombstone. The test has no removed file, restart, peer with lost records or large key count, so it cannot reach the finds.

## Leads

- A repair of 25 removed segments, 22 MB in all, read 623 MiB, and 657 MiB before. By reading, each segment's check reads all copied ranges again.
- Consecutive removed segments are found at about one per second, and none is repaired before the last. 100 of them were still unreadable after 50 s.
- By reading, D-1361 never ends if the record is the committed, last value of its key.
- Not run: find 1 with a Towline peer after an unclean election, strays that do not fit, evictions, moves and `compact,delete`.
