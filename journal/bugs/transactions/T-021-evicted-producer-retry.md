# T-21: an evicted producer's retry is stored twice (narrowed)

- **Found by** an independent test of suspected limits, after 200,000 other producers on a heap of 256 MiB.
- **Cause.** A partition keeps only the id range and the latest timestamp of its evicted producers. A retry with new timestamps, as kafkajs
  sends, looks new.
- **Why it stays open.** Bounded memory cannot record unboundedly many batches, and retention and compaction remove them from the log. So at some number of
  producers, a retry whose first attempt was stored looks like one whose first attempt was lost. Only a refusal is right for both. Without timestamps, it would have to cover
  every unknown producer in the evicted id range. Brokers assign ids from separate blocks, so that includes new producers, for as long as evictions continue.
- **What failed.** Commit 02215ae2 kept Bloom filters of the evicted last batches in a quarter of the producer state, and refused a match. It ended the duplicate for kafkajs.
  But filters had to shrink when other partitions needed the memory, and then matched everything. In an independent test without any fault, new Sarama producers failed every send
  until the filters expired, so it was undone. Ignoring a saturated filter would only raise the number of producers at which the bug shows, and still refuse some valid batches.
- **Narrowed.** `EvictedPositions` keeps the exact id, epoch and next sequence of the latest evicted producers in a quarter of the partition's share, at 16 bytes each.
  A batch before that position gets UNKNOWN_SERVER_ERROR, whatever its timestamp. There are no false matches, so new producers are never refused. On a heap of 256 MiB,
  one partition now covers about 400,000 producers instead of 120,000, by calculation; the case with 200,000 passes.
- **Not built: refusing new producers** retriably until the oldest has been idle for 15 minutes. kafkajs has lost records after such refusals in [T-2](T-002-expired-producer-refused.md) and
  [T-3](T-003-partial-refusal.md), so it would replace a duplicate after two faults with a loss after one. One application that leaks producers would also stop all new ones, which `ManyProducersTest` forbids.
- **Not built: an exact bitmap of the evicted ids,** at 2 bytes or less each. It has no false match, but also no sequence, so it cannot tell a retry from an idle producer's next batch. A refusal would fail such batches without any fault.
  A search of the log reads at most 64 MiB, and the first attempt lies behind the batches of several hundred thousand other producers. It would also only raise the limit.
- **Tried: finding the producer in the log,** as a fetch finds evicted aborts. A prototype searched for each unknown producer in the evicted id range, whatever its timestamp, confirmed a batch that it found, and appended any other.
  In the simulator it confirmed the renewed retry, but stored it twice again once DeleteRecords had removed the first attempt. Of 500 new producers, in a partition with room for 55, none caused a search with ids from one broker, 282 did with three, and 395 with thirty.
  Each search reads up to 64 MiB on a disk thread, so plain use with short-lived producers would overload the disks. Aborts differ: a fetch names their offsets, and they matter only while those records exist. It was not kept.
- **Tried: positions on the disk,** the only exact design. A prototype of about 130 lines wrote each evicted position at byte 8 * id of one file for each log, and read it for an unknown producer in the evicted id range.
  It synced the file before each snapshot and start state, copied it in a move, and sent all of it with the start state. In the simulator, 500 producers wrote to a partition with room for about 55,
  and then each resent its batch with a new timestamp, the oldest first:

  | Before the retries | Without the file | With it |
  |---|---|---|
  | Nothing, a failover, a power loss, a kill after a checkpoint, a new replica, or a move and a power loss | 500 duplicates | None; all 500 confirmed |
  | Each of those, after DeleteRecords | 500 duplicates | None; 450 get UNKNOWN_SERVER_ERROR |
  | DeleteRecords, and the loss of the file | 500 duplicates | 434 duplicates |
  | A truncation of all 500 batches, so that each retry is valid | All stored | 427 get UNKNOWN_SERVER_ERROR |

  So it ends the duplicate, but it was not kept:
  - **Truncation.** The file keeps the positions of discarded batches, and refuses their retries for good. A position needs its offset and its predecessor, or must be written only once it is committed, while an append under a full pool must evict at once.
  - **I/O under the replica's lock.** Evictions, lookups and start states all happen there, on event loops. The simulator forbids that, and the table was measured with its check off.
    A correct version needs a bounded queue of writes that stops followers when it is full, and lookups on a disk thread.
  - **Plain use.** The 500 short-lived producers caused 1,336 writes on three replicas. The first batch of none needed a read with ids from one broker, of 280 with three, and of 394 with thirty.
  - **Size,** by calculation. A new replica gets 16 bytes for each producer in one record, so 2 million exceed the start state's 32 MiB, and the transfer needs pages. The file also needs checksums, expiry, space accounting and a copy from a peer after its loss.

  Those parts are a second replicated store, with a new stored format and a new wire format. They were not built.
- **No fix within the memory.** Take n producers that each have sent one batch, of which any subset was stored, and let retention delete those batches. A right answer to each retry tells whether it was stored, so the state needs n bits, and n has no bound.
  Only storage that grows with n, or a refusal of some valid batches, avoids the duplicate. The first is the design above.
- **Tests.** `ProducerStateTest.storesNoRenewedRetryOfARecentlyEvictedProducer`. Expected to fail: `.storesNoRenewedRetryOfAProducerWhosePositionIsEvicted`.
