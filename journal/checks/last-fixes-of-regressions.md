# Independent test of the last fixes of regressions

An independent test ran b6ee19a39 as separate processes on one busy machine. It covered 724e2b5ba (T-1190), 80d1e75f8 (R-1200),
45efd0055 (Q-1180) and 6c5881e3b (a repair after an eviction). Each figure is from one run unless a count is given.

## Finds

Finds 1 and 2 use the fault of [R-1140](../bugs/replication/R-1140-redirect-without-successor.md): the controller and broker 3 of 4 pause for 15 s.

1. **A kafkajs producer that also sends with `acks=0` loses acknowledged `acks=all` records** (BR5, BR6). Every 500 ms it sent one record with `acks=0`, and then
   seven without keys to three partitions, and awaited neither. No leadership moved. Since 80d1e75f8 the failed `acks=0` append closes the shared connection,
   so kafkajs retries the other requests ([T-33](../bugs/transactions/T-033-kafkajs-after-leader-move.md)). R-1200's statement that no retry follows does not hold for such a producer.
2. **An `acks=0` producer loses records of a partition whose replicas are all running.** No promise covers them. One librdkafka producer wrote about 2,300 records
   to three partitions. By reading, each close also discards the requests that follow the refused one. R-1200's cost does not name other partitions.

   | Build | Find 1: lost of 364, for each producer | Duplicates | Find 2: lost on brokers 1, 2, 3 | Lost on brokers 1, 2, 4 |
   |---|---|---|---|---|
   | b6ee19a39 | 2 to 8 in 4 of 5 producers (2 runs) | 477 to 501 | 277 to 385 (5 runs) | 174 to 273 |
   | The same, without `acks=0` in that producer | 0 (2 runs) | 0 | | |
   | With R-1140's fix, before 80d1e75f8 | 0 in 3 producers | 0 | 0 | 0 |
   | Release 0.4.0 | 6 to 10 in 3 of 3, and 6 without `acks=0` | 330 to 333 | 0 (2 runs) | 0 |
   | Stock 4.4.0, which moved a leadership | 5 in 2 of 3 | 0 to 5 | 1 | 1 |

   An untested fix for both: fail a waiting `acks=0` append only after its client has closed the connection.
3. **After a rollback to 4.4.0, a former share group hides the offsets of its id** (2 of 2 runs). On 3.9.1 a classic group used the id and was deleted, and offsets were then committed without a member.
   `GroupShard.deleteOutdatedRecords` skips the repair in that case, although T-1190 says that the share group is deleted. After the classic tombstone had expired (`delete.retention.ms=1500`), `checkpoint` succeeded.
   4.4.0 then listed a share group, returned offset -1 instead of 2, and refused a commit with GROUP_ID_NOT_FOUND.
   It passes without compaction, and on a build before 724e2b5ba. Release 0.4.0 fails too.

## Verdicts

| Change | What ran | Verdict |
|---|---|---|
| 724e2b5ba | Random operations on 80 ids through 3.9.1, this build, 3.9.1, 0.4.0, this build twice, and 4.4.0 | No group was unavailable. The upgrade from 0.4.0 kept all offsets and changed 6 groups: it removed 5 outdated streams groups, and listed a share group again after the deletion of its successor. Find 3 |
| 80d1e75f8 | R-1200's case, and 5 runs of the pause with kafkajs or librdkafka, including transactions | R-1200 is fixed: the healthy partition served 240 of 240 records. Finds 1 and 2 |
| 45efd0055 | A broker with a backlog behind two followers at 100 KiB/s | Q-1180 is fixed: it served after 3.6 s. With its source paused it stayed with the other slow follower and took 20, 32 and 73 s (21, 21 and 73 s on an earlier build). With it killed it took 74 s. The machine was overloaded |
| 6c5881e3b | 5 damaged partitions, 2,938 aborted transactions on a heap of 56 MiB, and an uncompacted second replica | All were repaired, and `read_committed` returned exactly the 255,300 committed records. The refusal itself was only read |

The last two swaps differed in 13 and 18 groups. In the 16 that were read, only the members were missing, as expected after the script had disabled share and streams groups.

## Tests

Only `RelaySourceTest.staysWithSlowFollowersWhileTheBacklogShrinks` changed. It allows one change of follower in 10 s instead of none, which the fix requires.
It now runs for 30 s, allows two changes in all, and still excludes the leader in every round. The change is justified.
By reading, each fix has a new test that fails without it. `ReusedGroupIdTest.writesNoShareGroupOverTheOffsetsOfItsSuccessor` asserts the skipped repair of find 3.

## Leads

- A follower that stays down after a slow transfer keeps `SourceChoice.firstSlowTransferMs`. By reading, a much later backlog then gets a backoff of twice that age.
- A share group's id with offsets from 3.9 and no classic record at all may show find 3 without compaction.
- Not run: a share group that 4.0 deletes, and a stale regular expression that a new consumer group inherits.
- A kill of the quorum leader during a backlog has no result, because the run reached its time limit.
