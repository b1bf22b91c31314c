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
- **A third independent test:** the follower's last batch, of producer Q, was never replicated. Stock stored P's sequence 1 at that offset, and deleted it.
  - Without a description, P's sequence 2 got `OUT_OF_ORDER_SEQUENCE_NUMBER`. Every kept entry now has a described position, and a batch beyond one is deferred once, as for an unknown producer
    (`.acceptsTheSuccessorOfADeletedBatchThatReplacedItsUnreplicatedOne`).
  - Q's retry got `UNKNOWN_SERVER_ERROR`. The [state of the other Towline replicas](../../decisions/replication/incomplete-producer-state.md) now replaces the described positions (`.replacesItsUnverifiableBatchesByThoseOfATowlinePeer`).
- **Open, without a fix:** with only stock peers, Q's retry still gets that error, and nothing is stored. Stock may as well have stored Q's batch there, and storing the retry would then be a silent duplicate.
  A description without Q proves nothing, since stock forgets the producers of deleted records when it restarts. Expected to fail: `.storesTheRetryOfItsUnreplicatedBatchThatStockDidNotStore`.
