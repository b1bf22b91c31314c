# T-686: Flink's default sink fills the bound on transactional ids (open)

- **Found by:** a calculation in an independent test of connectors.
- **Symptom:** a broker holds about 45,000 ids for each GiB of heap, for 7 days. Three brokers of 6 GiB therefore serve about 13 subtasks with a checkpoint every 10 s, and then refuse every new id, also of other applications. It was not run.
- **Cause:** the sink uses a new id for each subtask and checkpoint, and only `transactional.id.expiration.ms` frees an id.
- **Left to try:** keep the state of idle ids outside the heap. No fix has been attempted.
- **Expected to fail:** `TransactionCoordinatorTest.admitsANewIdForEachCheckpointOfADay`.
