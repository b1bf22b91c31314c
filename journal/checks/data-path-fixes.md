# Independent test of the data path's fixes

The build was b5c2c420. The test ran separate processes beside stock 4.4.0 and release 0.4.0. Each find had a control without its trigger.

| Find | Runs that showed it | In 0.4.0 | Bug |
|---|---|---|---|
| A repair removes records that a stock peer has lost | 2 of 2 | No | [D-560](../bugs/storage/D-560-repair-imports-lost-records.md) |
| The same after an unclean election | 4 of 4 | No | D-560 |
| Repairs wait for each other | 2 of 2 | No | [D-561](../bugs/storage/D-561-repair-never-ends.md) |
| A repair never ends while peers compact | 2 of 2 | No | D-561 |
| A disk stall gives kafkajs a final error | 2 of 2 | No | A cost of T-404 |
| An unreadable sector stalls a consumer, a partition or a start | 7 of 7 | Yes | [D-563](../bugs/storage/D-563-unreadable-sector.md) |
| A returning follower discards the only valid copy | 2 of 2 | Yes | [D-562](../bugs/storage/D-562-follower-discards-valid-copy.md) |

## Runs without a find

- Three stress runs on compacted, transactional logs had 83 faults: 32 damage steps, 20 power losses, 9 moves, 8 copies, and 14 stops and kills. They made 16,742 commits and 3,078 aborts, and sent 4,408 idempotent batches twice.
- Two runs on one replica had 31 power losses, 21 kills, 19 stops, 735 DeleteRecords and 766 move requests. None falsely reported a missing start state or misjudged a retry.
- Of 12,000 retries of evicted producers, 11,220 got their offset, 780 UNKNOWN_SERVER_ERROR after a deleted prefix, and none a wrong answer.
- Three unclean elections below fetched offsets left equal logs.

## Review of changed tests

`TombstoneReplicationTest` became stricter, `ProducerStateTest` stayed as strict, and four other classes only extracted helpers. The reproduction of R-14 lost its control without a deletion.
`adapted-datapath-barriers-repair.patch` changes no assertion. Its five cases show the bug on 0.4.0, and pass on b5c2c420.

## Not tested

a0d4c354 and 74f472a8 were only read, apart from one mixed stress run. Offsets beyond 2^31 and a failing `syncfs` were not run.
One lead remains: `BatchSearch.hasEveryBatch` uses the current policy, so a formerly compacted topic may report a compacted batch as absent.
