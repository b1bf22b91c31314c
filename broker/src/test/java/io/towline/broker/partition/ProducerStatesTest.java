package io.towline.broker.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LONG_ARRAY;

import io.towline.config.resource.MemoryPool;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProducerStatesTest {
  /** Otherwise each partition that once had many producers keeps a table that no pool counts. */
  @Test
  void shrinksItsHashTableAfterAnEviction() {
    var states = new ProducerStates(new MemoryPool(Long.MAX_VALUE));
    for (long producerId = 0; producerId < 100_000; producerId++) {
      states.putEntry(producerId, new ProducerEntry((short) 0));
    }
    states.evictDownTo(states.getSizeBytes() / 1000);
    assertThat(states.findEntry(99_900)).isNotNull();
    assertThat(states).extracting("entries.key", LONG_ARRAY).hasSizeLessThan(400);
  }

  @Test
  void recognizesEveryEvictedBatchWithinAnyMemoryLimit() {
    var pool = new MemoryPool(200_000);
    var states = new ProducerStates(pool);
    for (long producerId = 0; producerId < 10_000; producerId++) {
      states.add(createBatch(producerId, 0), 0, producerId);
    }
    assertThat(pool.getUsedBytes()).isEqualTo(states.getSizeBytes()).isLessThanOrEqualTo(200_000);
    assertThat(countMatches(states, 0)).isEqualTo(9_000);
    assertThat(countMatches(states, 1)).as("next batches").isLessThan(10);

    var restored = new ProducerStates(new MemoryPool(Long.MAX_VALUE));
    ProducerSnapshots.decode(ByteBuffer.wrap(ProducerSnapshots.encode(states, 0)), 0, restored);
    assertThat(restored.getSizeBytes()).isEqualTo(states.getSizeBytes());
    for (long maxBytes : new long[] {100_000, 10_000, 1_000}) {
      assertThat(restored.evictDownTo(maxBytes)).isLessThanOrEqualTo(maxBytes);
      assertThat(countMatches(restored, 0)).isEqualTo(9_000);
    }

    states.expireBefore(10_000);
    assertThat(countMatches(states, 0)).isZero();
    assertThat(pool.getUsedBytes()).isEqualTo(states.getExpiredBytes());
  }

  private static long countMatches(ProducerStates states, int sequence) {
    return LongStream.range(0, 9_000)
        .map(producerId ->
            states.findComparedOffset(createBatch(producerId, sequence), /* isKafkajs= */ true))
        .filter(offset -> offset == ReusedSequences.UNKNOWN_OFFSET)
        .count();
  }

  private static RecordBatch createBatch(long producerId, int sequence) {
    return RecordBatch.wrap(
        new RecordBatchBuilder()
            .setProducer(producerId, (short) 0, sequence)
            .append(0, null, ByteBuffer.allocate(1))
            .build(producerId, 0));
  }
}
