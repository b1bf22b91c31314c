# T-21: an evicted producer's retry is stored twice (open)

- **Found by** an independent test of suspected limits, after 200,000 other producers on a heap of 256 MiB.
- **Cause.** A partition keeps only the id range and the latest timestamp of its evicted producers. A retry with new timestamps, as kafkajs
  sends, looks new.
- **Why it stays open.** Bounded memory cannot record unboundedly many batches, and retention and compaction remove them from the log. So at some number of
  producers, a retry whose first attempt was stored looks like one whose first attempt was lost. Only a refusal is right for both. Without timestamps, it would have to cover
  every unknown producer in the evicted id range. Brokers assign ids from separate blocks, so that includes new producers, for as long as evictions continue. And kafkajs repeats a refused
  sequence for ever, so each of them would stay unable to write to the partition. This follows from the source of both; no variant was built.
- **What would help.** An 8-byte hash of each evicted batch, confirmed like a cached one, would raise that number of producers several times, but not remove it.
  A filter with false positives can neither confirm nor refuse.
- **Test.** `KnownBugsTest`, case `evicted-producer-retry`.
