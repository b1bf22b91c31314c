# T-50: a refused InitProducerId could fence its own retry

- **Found by:** a check of the lead that a held transaction request takes effect after its refusal.
- **Symptom:** a request waited for a producer id, and got NOT_COORDINATOR after a failed leadership confirmation. Its retry succeeded, and then got PRODUCER_FENCED.
- **Cause:** each request waited for its own allocation. The retry took an id that another request had left over, so the first attempt ran after it. That needs a pause between two
  allocations, as at the end of a block of 1,000 ids.
- **Fix:** the requests of a partition wait in one queue, which takes every free id.
- **Test:** `TransactionCoordinatorTest.letsNoRetryOvertakeARefusedRequestThatWaitsForAProducerId`.
- **On real processes:** the controller was paused while two requests of one transactional id, 3,000 without an id and then the request waited for producer ids. Paused followers caused its NOT_COORDINATOR.
  The controller was paused again after the first block, during the retry. Before the fix (385bda55), the retry got epoch 0, and its AddPartitionsToTxn got PRODUCER_FENCED in both runs that reached that order.
  With the fix, in one run, it got epoch 1 and that request succeeded.
- **Cost:** none.
- **Of the same kind:** requests that wait for markers already share a queue. A refused request can thus take effect, but only before its retry. That equals a lost response or a failed append,
  which NOT_COORDINATOR also stands for.
