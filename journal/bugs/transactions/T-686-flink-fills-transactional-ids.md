# T-686: Flink's default sink fills the bound on transactional ids (open; the bound is 2.6 times higher)

- **Found by:** a calculation in an independent test of connectors.
- **Symptom:** once a broker's ids fill their share of the heap, it refuses every new id, also of other applications. Java producers with the sink's pattern of ids timed out in `initTransactions` after 4,608 ids on a heap of 96 MiB. Flink itself was not run.
- **Cause:** the sink uses a new id for each subtask and checkpoint, and only `transactional.id.expiration.ms` frees an id.
- **Partial fix:** [idle ids take less memory](../../decisions/coordinators/idle-transactional-ids.md). With three replicas, a broker holds 96,000 ids for each GiB of heap instead of 37,000.
  Three brokers of 6 GiB therefore serve about 28 subtasks with a checkpoint every 10 s, instead of 11.
- **Test:** `TransactionCoordinatorTest.countsAnIdleIdAsLessThanHalfOfAnActiveOne`, and the four tests of idle ids that follow it.
- **Left to try:** keep the state of idle ids outside the heap. The load, which collects a partition's records in memory, and ListTransactions must then stream them.
- **Expected to fail:** `TransactionCoordinatorTest.admitsANewIdForEachCheckpointOfADay`.
