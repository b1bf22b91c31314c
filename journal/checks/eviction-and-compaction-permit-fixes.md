# Independent test of the eviction order, the compaction permits and the catch-up pool

An independent test ran 0e449b4e8, 15786679a and 0b9210e4b on real processes at `-Xmx256m`, and compared them with a21d97695 and release 0.4.0. The host was overloaded in most runs.
It found no loss and no wrong answer. It found two delays that the changes introduce, and neither is worse than the bug that its change fixes.

## Finds

1. **A healthy producer is closed for slow consumers** (0e449b4e8). 17 to 200 TLS consumers fill `client_traffic` over a saturated link, and a producer on an idle link needs 0.3 to 2 s for each batch.
   Its transfer is among the youngest, which are closed first. In 5 of 7 pairs of runs it was closed 3 to 11 times in about 20 s, and never by a21d97695. In the other two, both builds closed it.
   With batches of 4 MB it made 10 writes, the slowest in 4.2 s, against 16 and 1.3 s. The consumers received 72 MiB against none. Release 0.4.0 behaved as a21d97695 in one run. The slowest write of all runs took 11.6 s.
2. **A paused leader stops a catch-up from a healthy one for 30 s** (0b9210e4b), the cost that [R-1321](../bugs/replication/R-1321-catch-up-exhausts-heap.md) predicts. Its half-received responses keep the pool.
   With records of 10 MB over 400 Mbit/s, the follower joined the healthy leader's ISRs after 33 s in 2 of 2 runs. In one run each, it took 7 s without the pause, 4 s with a21d97695 and 15 s with 0.4.0.

## Cases that passed

| Change | Case | Runs | Result |
|---|---|---|---|
| 0e449b4e8 | Java producer with requests of 18 to 34 MB beside slow consumers | 3 | Some requests were refused. All records were acknowledged within 1.6 s |
| 15786679a | 8 directories with about 1.8 million keys each, on 3 brokers | 1 | Each broker compacted all partitions, and none exited |
| 15786679a | 4.1 million writes and deletions in 8 directories, with a key buffer of 100 KB, 2 SIGTERMs and 2 SIGKILLs | 1 | No wrong key. 44 to 56 passes in each directory, and a shutdown took at most 0.6 s |
| 0b9210e4b | `acks=all` and 3 MB of metadata while a catch-up's leaders pause | 2 | At most 0.08 s for a write after the pause, no metadata delay and no missing record |
| 0b9210e4b | Catch-up of 10 MiB records from nine leaders over 300 Mbit/s | 1 | In all ISRs after 22 s, without an exit |

## Verdicts

Keep all three changes. The tests were reviewed by reading only.

- 0e449b4e8 removes only tests of the waiting Fetch, which it also removes. Its new cases need the exemption.
- 15786679a only adds a constructor argument to existing tests. Its new tests cover the permits, but none covers the key table's higher load or the compaction worker's use of a permit.
- 0b9210e4b makes `LargeResponseGateTest` expect 12 MiB for sessions again, and 3 admitted responses instead of 6, as intended. No test of the change checks that the broker gives its catch-up the bounded client.

## Leads without a run

- A client that repeats a request above 3/8 of the share unchanged may be refused for as long as slow transfers last.
- A slow log directory that still makes progress keeps the only permit for a whole round, which delays the compaction of `__consumer_offsets` elsewhere. No disk was stalled or slowed.
- A catch-up's responses above 12 MiB still share a pool with those of in-sync replicas.
