# D-55: an earlier entry hid the position that a stock leader described (partly open)

- **Found by:** an independent test of storage. The fix of T-55 extended it to producers with only a marker.
- **Symptom:** a follower crashed with a saved high watermark below a producer's last batch. Its stock leader restarted, and deleted the records up to the follower's end.
  Once the follower led, it stored that batch's retry again, or refused the next batch with `OUT_OF_ORDER_SEQUENCE_NUMBER`.
- **Cause:** such a follower keeps its entries as they were at its high watermark, and adds the leader's described positions. It consulted those only for a producer without an entry.
- **Fix:** a described position that is later than the entry decides about sequences, until the producer's next batch. The entry's epochs remain fences.
- **Test:** `ProducerStateTest.prefersADescribedPositionToAnEarlierEntry`. On real processes with stock 4.4.0, the retry is refused and the next batch is accepted.
- **Cost:** the retry of a batch in the earlier entry also gets `UNKNOWN_SERVER_ERROR`. DescribeProducers still shows that entry's sequence.
- **Of the same kind:** a copied marker removed the described position, and left an entry that expected sequence 0. It no longer does.
- **A second independent test** stored a delayed batch of an earlier epoch, which erased the described position. That epoch now fences batches too (`.refusesAnEpochBelowADescribedOne`).
- **Without a description,** as without `Read` on the topic, both symptoms remained. The follower's batches above its high watermark may or may not be the leader's, which is also all that a description says.
  It now keeps their positions as described ones, and the leader's replace them (`.storesNoRetryOfItsOwnUnverifiableBatchWithoutADescription`).
  Batches that the follower never copied are [M-33](../migration/M-033-retry-after-copy-from-stock.md).
- **Open,** from an independent test of that fix: the follower's last batch, of producer Q, was never replicated. Stock stored P's sequence 1 at that offset, and deleted it.
  In both cases below, the client gets an error and nothing is stored. No fix was built, because the follower gets the same responses in a history that needs the opposite answer.
  - Q's retry gets `UNKNOWN_SERVER_ERROR`. That is a regression: it was stored before. But stock may as well have stored Q's batch there, and then the retry was a silent duplicate, so the fix stays.
    A description without Q proves nothing, since stock forgets the producers of deleted records when it restarts. Expected to fail: `.storesTheRetryOfItsUnreplicatedBatchThatStockDidNotStore`.
  - Without a description, P's sequence 2 gets `OUT_OF_ORDER_SEQUENCE_NUMBER`, as before. Stock may as well have stored another producer's batch, with sequence 1 still in flight. Accepting sequence 2 would then reorder P's records.
    Left to try: deferring that batch once, as for an unknown producer, which needs a saved flag in each entry. Expected to fail: `.acceptsTheSuccessorOfADeletedBatchThatReplacedItsUnreplicatedOne`.
