# M-40: a retry that stock stored again makes Towline repeat the later batches (open)

- **Found by:** an independent check of mixed histories.
- **Symptom:** a stock leader that had lost a producer's state stored a retry again. A later Towline leader then stored the retries of the following batches too, in 3 cases.
- **Cause:** every replica takes the repeated batch for the producer's latest, which lowers its next sequence.
- **What failed:** in 414a7e2c, a replica ignored a batch with the sequences and timestamp of an earlier cached one. If stock stored all unanswered retries again, which is the usual case,
  an independent test then got OUT_OF_ORDER_SEQUENCE_NUMBER and so a third copy. The repeat of the last batch looks like a sequence that kafkajs reuses. It was undone.
- **Left to try:** remember that a run of repeats has begun, and ignore its last batch too. That state would have to survive truncations and restarts.
- **Also open:** stock's own duplicate stays, since a follower must copy its leader's log. A restarted stock leader also knows only each producer's last batch, and refuses the retry of an earlier one.
  The Java client then writes it again in a new epoch. No Towline node takes part in either.
- **Expected to fail:** `KnownCompatibilityBugsTest.confirmsTheLaterRetriesAfterAStockLeaderHasStoredOneAgain`, and the stock broker's answer in `LateRetryTest.confirmsARetryThatARestartedStockBrokerRefuses`.
