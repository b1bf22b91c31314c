# M-40: a retry that stock stored again made Towline repeat the later batches (partly open)

- **Found by:** an independent check of mixed histories.
- **Symptom:** a stock leader that had lost a producer's state stored a retry again. A later Towline leader then stored the retries of the following batches too, in 3 cases.
- **Cause:** every replica took the repeated batch for the producer's latest, which lowered its next sequence.
- **Fix:** a replica ignores a batch that has the sequences and the timestamp of an earlier cached one.
- **Test:** `RestartedSequenceTest.confirmsTheLaterRetriesAfterAStockLeaderHasStoredOneAgain`. The history was not repeated on real processes.
- **Cost:** none.
- **Open:** stock's own duplicate stays, since a follower must copy its leader's log. A restarted stock leader also knows only each producer's last batch, and refuses the retry of an earlier one.
  The Java client then writes it again in a new epoch. No Towline node takes part in either, and a batch of a new epoch equals a new one. A batch that is no longer cached, is transactional or has a
  broker's timestamp still lowers the sequence: it can be a restart of the sequences, whose later batches a confirmation would lose.
- **Expected to fail:** the stock broker's answer in `LateRetryTest.confirmsARetryThatARestartedStockBrokerRefuses`.
