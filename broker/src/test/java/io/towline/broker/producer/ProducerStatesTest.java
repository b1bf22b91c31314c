package io.towline.broker.producer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LONG_ARRAY;

import io.towline.config.resource.MemoryPool;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import java.nio.ByteBuffer;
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
    assertThat(states.findEntry(99_925)).isNotNull();
    assertThat(states).extracting("entries.key", LONG_ARRAY).hasSizeLessThan(400);
  }

  @Test
  void savesTheLatestPositionOfEachEvictedProducer() {
    int producerCount = 5_000;
    var pool = new MemoryPool(producerCount * 150L);
    var states = new ProducerStates(pool);
    long offset = 0;
    for (int sequence = 0; sequence < 2; sequence++) {
      for (int producerId = producerCount - 1; producerId >= 0; producerId--) {
        states.add(createBatch(producerId, sequence, offset), offset, 0);
        offset++;
      }
    }
    var decoded = new ProducerStates(new MemoryPool(Long.MAX_VALUE));
    ProducerSnapshots.decode(
        ByteBuffer.wrap(ProducerSnapshots.encode(states, offset)), offset, decoded);

    assertThat(decoded.getSizeBytes()).isEqualTo(pool.getUsedBytes());
    assertThat(decoded.findEntry(producerCount - 1)).isNull();
    for (int producerId = producerCount - 1; decoded.findEntry(producerId) == null; producerId--) {
      assertThat(decoded.precedesEvictedPosition(createBatch(producerId, 1, 0))).isTrue();
      assertThat(decoded.precedesEvictedPosition(createBatch(producerId, 2, 0))).isFalse();
    }
  }

  private static RecordBatch createBatch(long producerId, int sequence, long offset) {
    return RecordBatch.wrap(
        new RecordBatchBuilder()
            .setProducer(producerId, (short) 0, sequence)
            .append(0, null, ByteBuffer.allocate(1))
            .build(offset, 0));
  }
}
