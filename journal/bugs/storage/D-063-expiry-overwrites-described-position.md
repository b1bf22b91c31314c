# D-63: the expiry of an entry overwrote a described position

- **Found by:** a lead from an independent test of storage, reproduced in the simulator.
- **Symptom:** a replica had an earlier entry and a stock leader's later position for one producer ([D-55](D-055-entry-hides-described-position.md)). After the entry expired, it stored the retry of a deleted batch again.
- **Cause:** expiry replaced the described position with the entry's, so that retry was the producer's next batch. The entry's age says nothing about the later batches.
- **Fix:** expiry keeps a described position that is later than the entry.
- **Test:** `ProducerStateTest.prefersADescribedPositionToAnEarlierEntry`, the cases that expire.
- **Cost:** none.
- **Of the same kind:** a marker already keeps that position, and only a later batch removes it.
