# T-21: an evicted producer's retry is stored twice (open)

- **Found by** an independent test of suspected limits, after 200,000 other producers on a heap of 256 MiB.
- **Cause.** A partition keeps only the id range and the latest timestamp of its evicted producers. A retry with new timestamps, as kafkajs
  sends, looks new.
- **No fix yet.** Refusing the whole id range would fail every live producer in it. Untried: a filter of the evicted batches' ids and sequences.
- **Test.** `KnownBugsTest`, case `evicted-producer-retry`.
