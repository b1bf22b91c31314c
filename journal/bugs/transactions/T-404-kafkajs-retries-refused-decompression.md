# T-404: a refused decompression made kafkajs lose records

- **Found by:** an independent test of clients, from a lead of an earlier reading.
- **Symptom:** Without any fault, a default kafkajs producer lost 24 of 188 acknowledged records of 7 MB on a heap of 256 MiB, and 1 of 13 in a `send` that expanded to 165 MB. Stock passes both.
- **Cause:** Towline answered the retriable REQUEST_TIMED_OUT, and [kafkajs's retry](T-033-kafkajs-after-leader-move.md) skips the brokers that have answered. Only the refusal for a full disk avoided that.
- **Fix:** One method refuses a request for lack of any resource, and gives that client a final error for all batches. That also covers an overloaded disk.
- **Cost:** Those sends fail, where stock accepts them and a retry sometimes succeeded. Waiting for the memory would hold the request's own bytes meanwhile, and would not help a request that exceeds its budget.
- **Tests:** `ValidationBudgetTest` and `DiskBacklogTest.refusesWithAFinalErrorIfTheClientLosesRecordsInRetries`.
- **Open:** an independent test of this fix failed single-partition sends with a disk stall of 6 s, which 0.4.0 retried safely. A broker cannot tell whether a `send` has partitions on other brokers, so the final error stays:
  the earlier bug was a silent loss. Holding the request until the disk recovers would end both. It needs the connection's later requests to wait behind it, and was not built.
- **Expected to fail:** `DiskBacklogTest.storesASendOfKafkajsOnceTheDiskHasRecovered`.
