# T-9: a delayed marker commits an aborted transaction

- **Found by:** an independent check of client histories.
- **Symptom:** below `transaction.version` 2, a commit marker that arrived after its retry and after a move of the coordinator committed a
  later transaction.
- **Cause:** `MarkerOrder` left a lower coordinator epoch to the partition. Its order is per broker, but the partition knows only the epochs
  of its own markers.
- **Fix:** a marker with a lower coordinator epoch is refused unless it was sent after the latest one arrived. That condition keeps
  `kafka-transactions.sh abort` working.
- **Test:** `MarkerOrderTest`.
- **Cost:** an operator's abort on an old connection is retried once.
- **Of the same kind:** none found.
