# T-21: an evicted producer's retry was stored twice

- **Found by** an independent test of suspected limits, after 200,000 other producers on a heap of 256 MiB.
- **Cause.** A partition kept only the id range and the latest timestamp of its evicted producers. A retry with new timestamps, as kafkajs and Sarama send, looked new.
- **Fix.** `EvictedBatches` keeps Bloom filters of each evicted producer's id, epoch and last base sequence, until `producer.id.expiration.ms`. A match within the id range gets
  UNKNOWN_SERVER_ERROR. Filters are merged and halved to stay within a quarter of the state, which adds matches and loses none. They are saved and copied with the state.
- **Why a filter suffices.** It can only refuse, and a refusal used to stop kafkajs for good. Since [M-35](bug-M-35-refused-retry-repeats.md), its next records are accepted.
- **Rejected.** Refusing new producers lets one client block all others, and followers cannot refuse. Refusing the whole id range fails a send of every evicted producer. An index on disk would need
  its own recovery, truncation and copy, and still a limit.
- **Test.** `ProducerStateTest.storesNoRetryWithARenewedTimestampOfAnEvictedProducer` and `.storesOtherRecordsOfAnEvictedProducerOnce`; `ProducerStatesTest`. On real processes, with a restart after
  the eviction, the retry of kafkajs was stored twice before. It now gets the error, and the producer continues.
- **Cost.** The retry fails, although it is stored. A partition that evicts keeps up to a quarter fewer entries. Each full filter refuses one in 20,000 other batches of unknown producers in the id range,
  and more beyond 3 bytes for each eviction; at about ten times that load, nearly all. Format: row -7 of the producer state, which earlier releases ignore.
- **Of the same kind.** Producers that 0.2.0 evicted are in no filter, until they would have expired. Java and librdkafka repeat their timestamps, so the bounds cover them.
