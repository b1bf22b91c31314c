# D-74: compaction of a log without a directory halted the broker

- **Found by:** a rerun of an independent test's random deletions and faults, twice with one seed.
- **Symptom:** DeleteRecords emptied a new compacted log while a broker stopped. Another broker failed its data directory with `NoSuchFileException` for a `.log.cleaned` file, and halted.
- **Cause:** a pass had selected segments that were only in memory. Their deletion preceded its flush, which then created no directory for the output.
  The check of the metadata's age, which can block between the selection and the flush, makes that likely.
- **Fix:** a rewrite checks that its segments are still in the log before it opens the output, as it does before the swap.
- **Test:** `CompactorTest.skipsSelectedSegmentsThatAreDeletedBeforeTheLogHasADirectory`.
- **Cost:** none.
- **Of the same kind:** the repair of a segment uses the same rewrite.
