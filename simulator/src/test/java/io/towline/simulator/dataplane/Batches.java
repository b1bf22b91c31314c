package io.towline.simulator.dataplane;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Builds the batches and requests of the tests. */
final class Batches {
  static final long TIMESTAMP = 1_700_000_000_000L;

  private Batches() {}

  static ByteBuffer createBatch(String... values) {
    return build(new RecordBatchBuilder(), values);
  }

  static ByteBuffer createIdempotentBatch(int producerEpoch, int sequence, String... values) {
    return build(new RecordBatchBuilder().setProducer(7, (short) producerEpoch, sequence), values);
  }

  static ByteBuffer build(RecordBatchBuilder builder, String... values) {
    for (String value : values) {
      builder.append(TIMESTAMP, null, StandardCharsets.UTF_8.encode(value));
    }
    return builder.build(0, -1);
  }

  static ByteBuffer createKeyedBatch(String key, int sequence, String value) {
    return new RecordBatchBuilder()
        .setProducer(7, (short) 0, sequence)
        .append(TIMESTAMP, StandardCharsets.UTF_8.encode(key), StandardCharsets.UTF_8.encode(value))
        .build(0, -1);
  }

  static List<String> readValues(ByteBuffer batches) {
    var values = new ArrayList<String>();
    for (RecordBatch batch : RecordBatch.split(batches)) {
      for (RecordCursor cursor = batch.openCursor(); cursor.next(); ) {
        values.add(StandardCharsets.UTF_8.decode(cursor.requireValue()).toString());
      }
    }
    return values;
  }

  static List<String> readValues(FetchResponse.Partition partition) {
    return readValues(requireNonNull(partition.records()).toBuffer());
  }

  static FetchRequest.Partition createPosition(int partition, long offset) {
    return new FetchRequestBuilder.Partition()
        .setPartition(partition)
        .setFetchOffset(offset)
        .setPartitionMaxBytes(1 << 20)
        .build();
  }

  /** Starts a consumer's request without a session and without a wait. */
  static FetchRequestBuilder buildFetch(Uuid topicId, FetchRequest.Partition... positions) {
    return new FetchRequestBuilder()
        .setMinBytes(1)
        .setTopics(List.of(new FetchRequest.Topic("", topicId, List.of(positions))));
  }
}
