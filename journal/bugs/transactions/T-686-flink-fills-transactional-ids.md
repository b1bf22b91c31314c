# T-686: Flink's default sink fills the bound on transactional ids (open)

- **Found by:** a calculation in an independent test of connectors.
- **Symptom:** a broker holds about 45,000 ids for each GiB of heap, for 7 days. Three brokers of 6 GiB therefore serve about 13 subtasks with a checkpoint every 10 s, and then refuse every new id, also of other applications. It was not run.
- **Cause:** the sink uses a new id for each subtask and checkpoint, and only `transactional.id.expiration.ms` frees an id.
- **Considered, by reading and calculation:**
  - Expiring the oldest idle ids early would give another application's idle producer the fatal INVALID_PRODUCER_ID_MAPPING, and can fail the commit that a restored Flink job repeats.
  - Keeping an idle id as one encoded array takes about 110 bytes instead of 600. That moves the limit to about 70 subtasks, and multiplies the memory of a load and of ListTransactions by as much.
- **Left to try:** keep the state of idle ids outside the heap. The load, which collects a partition's records in memory, and ListTransactions must then stream them. No fix has been attempted.
- **Expected to fail:** `TransactionCoordinatorTest.admitsANewIdForEachCheckpointOfADay`.
