package io.towline.simulator.dataplane;

import io.towline.protocol.Records;
import io.towline.protocol.Request;
import io.towline.protocol.message.data.DescribeProducersRequest;
import io.towline.protocol.message.data.DescribeProducersResponse;
import io.towline.protocol.message.data.DescribeProducersResponseBuilder;
import io.towline.protocol.message.data.DescribeProducersResponseCodec;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsResponse;
import io.towline.protocol.message.data.ListOffsetsResponseBuilder;
import io.towline.protocol.message.data.ListOffsetsResponseCodec;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import io.towline.protocol.message.fetch.FetchResponseCodec;
import io.towline.protocol.record.RecordBatch;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers a follower's lookups as a stock leader does whose only batch is {@code uncommitted}, so
 * that its log starts at its high watermark.
 */
record StockLeaderTail(RecordBatch uncommitted) {
  private static final int LOG_END_READER_ID = -3;

  /** Returns the encoded response, or null unless {@code request} is a lookup. */
  @Nullable ByteBuffer encodeResponse(Request<?> request, short version) {
    return switch (request) {
      case ListOffsetsRequest query ->
          ListOffsetsResponseCodec.INSTANCE.encode(listOffsets(query.topics().getFirst()), version);
      case DescribeProducersRequest query ->
          DescribeProducersResponseCodec.INSTANCE.encode(
              describeProducers(query.topics().getFirst().name()), version);
      case FetchRequest fetch when fetch.getSenderId() == LOG_END_READER_ID ->
          FetchResponseCodec.INSTANCE.encode(readBatch(fetch.topics().getFirst()), version);
      default -> null;
    };
  }

  private ListOffsetsResponse listOffsets(ListOffsetsRequest.Topic topic) {
    boolean isEarliest = topic.partitions().getFirst().timestamp() == ListOffsetsRequest.EARLIEST;
    var result =
        new ListOffsetsResponseBuilder.Partition()
            .setOffset(isEarliest ? uncommitted.baseOffset() : uncommitted.endOffset())
            .build();
    return new ListOffsetsResponse(
        0, List.of(new ListOffsetsResponse.Topic(topic.name(), List.of(result))));
  }

  private DescribeProducersResponse describeProducers(String topic) {
    var producer =
        new DescribeProducersResponse.Producer(
            uncommitted.producerId(), 0, uncommitted.lastSequence(), Batches.TIMESTAMP, -1, -1);
    var result =
        new DescribeProducersResponseBuilder.Partition()
            .setActiveProducers(List.of(producer))
            .build();
    return new DescribeProducersResponse(
        0, List.of(new DescribeProducersResponse.Topic(topic, List.of(result))));
  }

  private FetchResponse readBatch(FetchRequest.Topic topic) {
    var result = new FetchResponseBuilder.Partition().setHighWatermark(uncommitted.baseOffset());
    if (topic.partitions().getFirst().fetchOffset() < uncommitted.endOffset()) {
      result.setRecords(new Records.Memory(uncommitted.toBuffer()));
    }
    return new FetchResponseBuilder()
        .setResponses(
            List.of(new FetchResponse.Topic("", topic.topicId(), List.of(result.build()))))
        .build();
  }
}
