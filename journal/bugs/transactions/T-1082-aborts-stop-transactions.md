# T-1082: aborted transactions stop all new ones until retention

- **Found by:** an independent test of memory limits, once, and reproduced in a scripted test.
- **Symptom:** transactions stopped for over 2 minutes once open and aborted ones had filled their half of `producer_state`. Only retention ended that state.
- **Cause:** each abort kept a range in memory for as long as its marker existed.
- **Fix:** the partitions that hold the most evict their ranges and mark those offsets as unverified, as a converted log does. A `read_committed` fetch there scans the log for the markers first. Release 0.4.0 reads that state.
  - The eviction replaces the object, since a read checks and uses the ranges in separate steps. A fetch in flight gets the retriable NOT_LEADER_OR_FOLLOWER.
  - A range across two segments stays, since it alone has the outcome if the later segment is lost.
- **Cost:** such a fetch reads its range twice, on a disk thread. It was not measured.
- **Regression:** compacted logs evicted nothing, and a switch to compaction loaded all ranges again: [T-1160](T-1160-compaction-loads-evicted-aborts.md).
- **Test:** `TransactionStateTest.evictsAbortedTransactionsAndFindsThemInTheLogAgain` and `AbortedTransactionsTest`.
- **On real processes,** a Java producer ran 1,200 transactions over 1,000 partitions of a broker with 400 MiB, and aborted nine in ten. Before the fix it failed in transaction 990, after about 890,000 aborted ranges.
  After it, all ran, and a `read_committed` consumer got exactly the 120,000 committed records (one run each). The original case has no script.
