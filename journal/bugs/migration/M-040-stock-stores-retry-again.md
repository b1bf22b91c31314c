# M-40: a retry that stock stored again makes Towline repeat the later batches (partly open)

- **Found by:** an independent check of mixed histories.
- **Symptom:** a stock leader that had lost a producer's state stored a retry again. A later Towline leader then stored the retries of the following batches too, in 3 cases.
- **Cause:** every replica takes the repeated batch for the producer's latest, which lowers its next sequence.
- **What failed:** in 414a7e2c, a replica ignored a batch with the sequences and timestamp of an earlier cached one. If stock stored all unanswered retries again, which is the usual case,
  an independent test then got OUT_OF_ORDER_SEQUENCE_NUMBER and so a third copy. The repeat of the last batch looks like a sequence that kafkajs reuses. It was undone.
- **Fix:** a batch with the sequences and timestamp of a cached one before the last starts a run of repeats. The entry follows stock's sequence, but keeps the originals in its cache.
  It confirms their retries, and also accepts the sequence after the last original, which removes the repeats. The cache alone shows such a run, so it survives restarts and truncations in the same format.
- **Tests:** `RepeatedBatchTest`, and `LateRetryTest.confirmsTheLaterRetriesAfterStockHasStoredOneAgain` with stock 4.4.0.
- **Cost:** the entry is up to twice as large until the producer continues.
- **Second fix:** an independent test found that compaction kept only the headers of the repeats, so a copy of that log stored the later retries again.
  The entry now describes the run of its originals to compaction (`RepeatedBatchTest.storesNoFurtherCopyAfterAReplayOfTheCompactedLog`).
- **Third fix:** a repeat can have another timestamp, from `LogAppendTime`, kafkajs, Sarama or compaction. Its sequences alone now start a run (`RepeatedBatchTest.confirmsTheLaterRetriesAfterARepeatWithAnotherTimestamp`).
  Other records with a reused sequence start one too. Their successors are not lost, because the leader compares each with its original before it confirms a retry.
- **Open, without a fix:** stock's own duplicate stays, since a follower must copy its leader's log. A restarted stock leader also knows only each producer's last batch, and refuses the retry of an earlier one.
  The Java client then writes it again in a new epoch. No Towline node takes part in either.
- **Expected to fail:** the stock broker's answer in `LateRetryTest.confirmsARetryThatARestartedStockBrokerRefuses`.
