# T-1160: a switch to compaction loads all evicted aborts, and the broker exits

- **Found by:** [an independent test](../../checks/streams-share-and-eviction-fixes.md) of [T-1082](T-1082-aborts-stop-transactions.md), whose regression it is.
- **Symptom:** after 1.2 million aborts and a switch to `cleanup.policy=compact`, a broker with 64 MiB of heap exited with OutOfMemoryError.
- **Cause:** a pass loaded every range of its segments without a reservation, and a compacted log evicted nothing.
- **Fix:** compacted logs evict too, between passes. A pass reserves up to an eighth of `producer_state`, and ends at the marker whose range exceeds that.
  - A transaction whose records are gone gets no range, so each pass advances.
  - After the pass, the log evicts at once unless a quarter of the pool is free. Otherwise one round over many logs could fill it.
  - The removal of a marker keeps an unverified range that ends at its offset.
  - The comparison of a stray no longer takes a record with an unverified outcome for a committed one.
    A `read_committed` read is repeated if a repair has imported a compaction meanwhile, since its scan could miss the removed records. Both were found by reading, and have no test.
  - The new test showed a second fault: ranges that fetches had loaded were counted only at the next check, up to 30 s later. Each scan now counts them.
- **Rejected,** by reasoning: ranges that belong to the pass, or an eviction during it. A fetch that has read aborted records before their removal would find no trace of them in the log, and serve them as committed.
- **Cost,** not timed: after an eviction, a pass reads its segments once more. It covers up to 93,000 evicted aborts per GiB of heap, so a log with more needs several passes.
  At the memory limit, a partition can refuse new transactions until its pass ends.
  By reading, the repair of a compacted log and the comparison of a stray explain no missing record by an unverified one, so they reject more copies and keep more strays after an eviction.
- **Regression,** since narrowed: that repair could reject every copy ([D-1210](../storage/D-1210-repair-after-evicted-aborts.md)).
- **Still a limit,** by reading: a fetch's scan has no reservation. It loads all aborts up to the marker of the response's longest transaction, which the next check evicts.
- **Test:** `TransactionStateTest.compactsEvictedAbortsInPassesWithinTheMemoryLimit` and `evictsNoAbortedTransactionDuringARewrite`, and `AbortedTransactionsTest`.
- **On real processes,** the original case (5,943 transactions in 200 partitions) ends without an exit, and no sample of `producer_state` exceeds 6.4 of its 6.7 MB.
  The same test's case with 530,000 aborts, a failover, a lost segment and a switch to compaction had exactly the committed records in each read. Each ran once.
