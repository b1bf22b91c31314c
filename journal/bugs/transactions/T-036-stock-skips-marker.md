# T-36: a stock 4.3 or 4.4.0 coordinator skips a marker (open)

- **Found by:** fault runs of mixed clusters. It is stock's KAFKA-20734, which 4.4.1's source fixes.
- **Symptom:** a transaction ends while one of its partitions has no leader. Its records there stay open, and the producer's next transaction
  decides them.
- **Cause:** the stock coordinator takes a partition without a leader for a deleted one, and completes the transaction without any request.
- **No complete guard exists on Towline's side:**

| Guard | Why it fails |
|---|---|
| Never publish a partition without a leader | Stock reads the committed metadata, and a partition whose replicas are all absent has no leader |
| Elect no stock coordinator | `__transaction_state` can have only stock replicas, and 4.4.1 registers like 4.4.0. `preflight` and `status` name that reassignment |
| Let the next leader ask for the outcome | DescribeTransactions has only the current transaction, and the next can begin in another partition first |
| Let it read `__transaction_state` | Compaction removes the outcome. Below `transaction.version` 2, no epoch tells which transaction the records belong to |
| Refuse the producer's next batch and marker | It needs `transaction.version` 2 to detect them. The records then stay open for good, since an operator can only abort them |

None was built. The last three would help only under a Towline leader.

- **Expected to fail:** `KnownStockCoordinatorBugsTest`.
