package io.towline.broker.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LONG_ARRAY;

import io.towline.config.resource.MemoryPool;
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
}
