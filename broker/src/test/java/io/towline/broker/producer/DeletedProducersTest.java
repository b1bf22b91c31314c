package io.towline.broker.producer;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.config.resource.MemoryOwner;
import io.towline.config.resource.ResourceBudget;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import java.nio.ByteBuffer;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeletedProducersTest {
  @Test
  void keepsWithinItsThreadsShareOfTheProducerMemory() {
    var budget = new ResourceBudget(64 << 20, 64 << 20, 1024);
    var config = new Config("test", Map.of("towline.log.sync.threads", "8"));
    var builder = DeletedProducers.createFactory(config, budget).get();
    int producerCount = 20_000;
    for (int id = 0; id < producerCount; id++) {
      var batch = new RecordBatchBuilder().setProducer(id, (short) 0, 0);
      batch.append(0, null, ByteBuffer.allocate(1));
      builder.addBatch(RecordBatch.wrap(batch.build(id, 0)));
    }

    assertThat((long) builder.encodeState(producerCount).length)
        .isBetween(1L, budget.getPool(MemoryOwner.PRODUCER_STATE).getLimitBytes() / 8);
  }
}
