package io.towline.broker.replication.stock;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.partition.PartitionId;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.protocol.Api;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.DescribeProducersRequest;
import io.towline.protocol.message.data.DescribeProducersResponse;
import io.towline.protocol.message.data.DescribeProducersResponse.Producer;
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
import io.towline.protocol.record.RecordBatchBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StartOffsetLookupTest {
  private static final PartitionId ID = new PartitionId(new Uuid(1, 1), 0);
  private static final String TOPIC = "events";

  /**
   * Also the high watermark. Producer 1 has one batch at each offset, with that as its sequence.
   */
  private static final long START_OFFSET = 5;

  /** The offset of the last batch of producer 2, if the log reaches it. */
  private static final long LATE_OFFSET = 100;

  private long endOffset = 8;
  private boolean losesScanResponse;
  private ErrorCode scanError = ErrorCode.NONE;
  private boolean failsDescription;
  private ErrorCode offsetError = ErrorCode.NONE;
  private Optional<String> problem = Optional.empty();
  private long startOffset;
  private List<Producer> producers = List.of();

  @Test
  void removesUncommittedBatchesFromTheDescription() {
    runLookup();

    assertThat(startOffset).isEqualTo(START_OFFSET);
    assertThat(producers).containsExactlyInAnyOrder(createProducer(1, 4), createProducer(2, 9));
    assertThat(problem).isEmpty();
  }

  @Test
  void reportsADeniedLookupWithTheMissingPermission() {
    offsetError = ErrorCode.TOPIC_AUTHORIZATION_FAILED;
    runLookup();

    assertThat(startOffset).isEqualTo(-1);
    assertThat(problem.orElseThrow()).contains("TOPIC_AUTHORIZATION_FAILED", "Describe");
  }

  @Test
  void failsIfTheDescriptionIsLost() {
    failsDescription = true;
    runLookup();

    assertThat(startOffset).isEqualTo(-1);
  }

  @Test
  void failsIfAResponseOfTheScanIsLost() {
    losesScanResponse = true;
    runLookup();

    assertThat(startOffset).isEqualTo(-1);
  }

  @ParameterizedTest
  @CsvSource({
    "FENCED_LEADER_EPOCH, -1",
    "OFFSET_OUT_OF_RANGE, -1",
    "TOPIC_AUTHORIZATION_FAILED, 5"
  })
  void failsAfterAnErrorOfTheScanUnlessItIsPermanent(ErrorCode error, long expectedOffset) {
    scanError = error;
    runLookup();

    assertThat(startOffset).isEqualTo(expectedOffset);
  }

  @Test
  void scansEveryUncommittedBatch() {
    endOffset = LATE_OFFSET + 1;
    runLookup();

    assertThat(producers).containsExactlyInAnyOrder(createProducer(1, 4), createProducer(2, 8));
  }

  private void runLookup() {
    var lookup = new StartOffsetLookup();
    lookup.addPartition(
        TOPIC,
        ID,
        /* leaderEpoch= */ 0,
        (offset, described) -> {
          startOffset = offset;
          producers = described;
          problem = lookup.findProblem(TOPIC, ID.index());
        });
    var completion = new CompletableFuture<Boolean>();
    lookup.sendRequest(
        new StockLeader(),
        /* brokerId= */ 2,
        /* timeoutMs= */ 1_000,
        () -> completion.complete(true));
    assertThat(completion).isDone();
  }

  private static Producer createProducer(long id, int lastSequence) {
    return new Producer(id, 0, lastSequence, 0, -1, -1);
  }

  private final class StockLeader implements RequestSender {
    @Override
    public <R extends Response> CompletableFuture<R> send(
        Request<R> request, VersionRange versions, int timeoutMs) {
      if ((failsDescription && request instanceof DescribeProducersRequest)
          || (losesScanResponse && request instanceof FetchRequest)) {
        return CompletableFuture.failedFuture(new IOException("Connection reset"));
      }
      Api<?, R> api = Api.forRequest(request);
      short version = api.maxVersion();
      ByteBuffer response =
          switch (request) {
            case ListOffsetsRequest query ->
                ListOffsetsResponseCodec.INSTANCE.encode(listOffsets(query), version);
            case FetchRequest fetch ->
                FetchResponseCodec.INSTANCE.encode(readBatch(fetch), version);
            default -> DescribeProducersResponseCodec.INSTANCE.encode(describeProducers(), version);
          };
      return CompletableFuture.completedFuture(api.responseCodec().decode(response, version));
    }

    @Override
    public void close() {}

    private ListOffsetsResponse listOffsets(ListOffsetsRequest request) {
      long timestamp = request.topics().getFirst().partitions().getFirst().timestamp();
      var result =
          new ListOffsetsResponseBuilder.Partition()
              .setErrorCode(offsetError.code())
              .setOffset(timestamp == ListOffsetsRequest.EARLIEST ? START_OFFSET : endOffset)
              .build();
      return new ListOffsetsResponse(
          0, List.of(new ListOffsetsResponse.Topic(TOPIC, List.of(result))));
    }

    private static DescribeProducersResponse describeProducers() {
      var result =
          new DescribeProducersResponseBuilder.Partition()
              .setActiveProducers(List.of(createProducer(1, 7), createProducer(2, 9)))
              .build();
      return new DescribeProducersResponse(
          0, List.of(new DescribeProducersResponse.Topic(TOPIC, List.of(result))));
    }

    private FetchResponse readBatch(FetchRequest request) {
      long offset = request.topics().getFirst().partitions().getFirst().fetchOffset();
      var result =
          new FetchResponseBuilder.Partition()
              .setHighWatermark(START_OFFSET)
              .setErrorCode(scanError.code());
      if (request.getSenderId() == -3 && offset < endOffset) {
        result.setRecords(
            new Records.Memory(
                new RecordBatchBuilder()
                    .setProducer(
                        offset == LATE_OFFSET ? 2 : 1,
                        (short) 0,
                        offset == LATE_OFFSET ? 9 : (int) offset)
                    .append(0, null, null)
                    .build(offset, 0)));
      }
      return new FetchResponseBuilder()
          .setResponses(List.of(new FetchResponse.Topic("", ID.topicId(), List.of(result.build()))))
          .build();
    }
  }
}
