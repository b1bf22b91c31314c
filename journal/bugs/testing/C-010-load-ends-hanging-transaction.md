# C-10: the load after the last fault could end a hanging transaction

- **Found by:** a review of the fix of [C-9](C-009-short-transaction-load.md), which caused it.
- **Symptom:** a transaction that was open after the last fault violated no rule if the load then continued.
- **Cause:** a producer's next marker in a partition ends whatever it has open there, and the check of the end offsets came only after that load.
- **Fix:** every client stops with the last fault, as before C-9. If a case is missing, the open transactions must first end by themselves. Those end offsets
  are checked like the final ones, and only then do the transactional clients resume.
- **Test:** `TransactionLoadTest`.
- **Cost:** a run that lacks a case waits once more for the timeouts of its open transactions.
- **Of the same kind:** during the faults, a later marker ends a hanging transaction too. The checks detect that if the two outcomes differ, and a quarter of the
  transactions abort. The simulator's producers also commit after the last fault, to show progress.
