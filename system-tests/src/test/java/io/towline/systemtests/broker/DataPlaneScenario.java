package io.towline.systemtests.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.DeleteRecordsRequest;
import io.towline.protocol.message.data.DescribeLogDirsRequest;
import io.towline.protocol.message.data.DescribeProducersRequest;
import io.towline.protocol.message.data.InitProducerIdRequestBuilder;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.OffsetForLeaderEpochRequest;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.record.Compression;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.testkit.Waits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/** Valid and invalid requests that write, read and delete records. */
record DataPlaneScenario(Transcript transcript, Uuid ordersId) {
  private static final long TIMESTAMP_MS = 1_700_000_000_000L;
  private static final Uuid UNKNOWN_ID = new Uuid(7, 7);
  private static final int TIMEOUT_MS = 10_000;

  void run() throws IOException {
    recordProduces();
    recordIdempotence();
    recordFetches();
    recordOffsetLookups();
    for (long offset : new long[] {-5, 999, 3, 1}) {
      transcript.recordLatest(
          "offset=" + offset,
          new DeleteRecordsRequest(
              List.of(
                  new DeleteRecordsRequest.Topic(
                      "orders",
                      List.of(
                          new DeleteRecordsRequest.Partition(0, offset),
                          new DeleteRecordsRequest.Partition(9, 0)))),
              TIMEOUT_MS));
    }
    transcript.recordLatest("below the log start", createFetch("orders", ordersId, 0, -1, 0));
    transcript.recordAllVersions(
        "unknown partitions",
        new DescribeProducersRequest(
            List.of(
                new DescribeProducersRequest.Topic("orders", new int[] {2, 9}),
                new DescribeProducersRequest.Topic("bad name", new int[] {0}))));
    transcript.recordAllVersions(
        "one partition",
        new DescribeLogDirsRequest(
            List.of(new DescribeLogDirsRequest.Topic("orders", new int[] {2, 9}))));
  }

  private void recordProduces() throws IOException {
    ByteBuffer valid = createBatch(new RecordBatchBuilder(), TIMESTAMP_MS);
    transcript.recordAllVersions("valid", createProduce(0, -1, valid));
    transcript.recordLatest(
        "acks=1", createProduce(0, 1, createBatch(new RecordBatchBuilder(), TIMESTAMP_MS + 1000)));
    transcript.recordLatest("acks=2", createProduce(0, 2, valid));
    transcript.recordAllVersions("unknown partition", createProduce(9, -1, valid));
    transcript.recordAllVersions(
        "unknown topic",
        new ProduceRequest(
            null,
            (short) 1,
            TIMEOUT_MS,
            List.of(
                new ProduceRequest.Topic(
                    "missing",
                    UNKNOWN_ID,
                    List.of(new ProduceRequest.Partition(0, new Records.Memory(valid)))))));
    ByteBuffer corrupt = createBatch(new RecordBatchBuilder(), TIMESTAMP_MS);
    corrupt.put(corrupt.limit() - 2, (byte) 0x55);
    transcript.recordLatest("bad checksum", createProduce(2, -1, corrupt));
    transcript.recordLatest("no batch", createProduce(2, -1, ByteBuffer.allocate(0)));
    transcript.recordLatest(
        "truncated batch", createProduce(2, -1, valid.slice(0, valid.limit() - 3)));
    transcript.recordLatest(
        "two batches",
        createProduce(
            2,
            -1,
            ByteBuffer.allocate(2 * valid.limit()).put(valid.slice()).put(valid.slice()).flip()));
    transcript.recordLatest(
        "control batch",
        createProduce(2, -1, createBatch(new RecordBatchBuilder().setControl(true), TIMESTAMP_MS)));
    transcript.recordLatest(
        "future timestamp",
        createProduce(2, -1, createBatch(new RecordBatchBuilder(), Long.MAX_VALUE / 2)));
    transcript.recordLatest(
        "too large",
        createProduce(
            2,
            -1,
            new RecordBatchBuilder()
                .append(TIMESTAMP_MS, null, ByteBuffer.allocate(2 << 20))
                .build(0, -1)));
    transcript.recordVersion(
        6,
        "zstd",
        createProduce(
            2,
            -1,
            createBatch(new RecordBatchBuilder().setCompression(Compression.ZSTD), TIMESTAMP_MS)));
  }

  private void recordIdempotence() throws IOException {
    var init = new InitProducerIdRequestBuilder().setTransactionalId(null).build();
    Waits.waitUntil("a producer id", () -> transcript.send(init, 4).errorCode() == 0);
    transcript.recordAllVersions("idempotent", init);
    transcript.recordLatest(
        "id without epoch", new InitProducerIdRequestBuilder(init).setProducerId(5).build());
    int[][] epochsAndSequences = {{0, 0}, {0, 2}, {0, 0}, {0, 9}, {1, 4}, {1, 0}, {0, 4}};
    for (int step = 0; step < epochsAndSequences.length; step++) {
      var builder =
          new RecordBatchBuilder()
              .setProducer(0, (short) epochsAndSequences[step][0], epochsAndSequences[step][1]);
      transcript.recordLatest(
          "idempotent step " + step, createProduce(1, -1, createBatch(builder, TIMESTAMP_MS)));
    }
    transcript.recordLatest(
        "one producer",
        new DescribeProducersRequest(
            List.of(new DescribeProducersRequest.Topic("orders", new int[] {1}))));
  }

  private void recordFetches() throws IOException {
    transcript.recordAllVersions("from the middle", createFetch("orders", ordersId, 0, -1, 3));
    transcript.recordAllVersions("empty partition", createFetch("orders", ordersId, 2, 0, 0));
    transcript.recordAllVersions("beyond the end", createFetch("orders", ordersId, 0, -1, 999));
    transcript.recordAllVersions("unknown topic", createFetch("missing", UNKNOWN_ID, 0, -1, 0));
    transcript.recordLatest("unknown partition", createFetch("orders", ordersId, 9, -1, 0));
    transcript.recordFrom(9, "future epoch", createFetch("orders", ordersId, 0, 5, 0));
    FetchRequest fetch = createFetch("orders", ordersId, 0, -1, 0);
    transcript.recordLatest("one byte", new FetchRequestBuilder(fetch).setMaxBytes(1).build());
    transcript.recordLatest(
        "read committed", new FetchRequestBuilder(fetch).setIsolationLevel((byte) 1).build());
    transcript.recordFrom(
        7,
        "unknown session",
        new FetchRequestBuilder(fetch).setSessionId(12_345).setSessionEpoch(1).build());
  }

  private void recordOffsetLookups() throws IOException {
    for (long timestamp :
        new long[] {-1, -2, -3, -4, -5, -6, -7, 0, TIMESTAMP_MS + 500, Long.MAX_VALUE}) {
      var partitions =
          IntStream.of(0, 2, 9)
              .mapToObj(index -> new ListOffsetsRequest.Partition(index, -1, timestamp))
              .toList();
      transcript.recordAllVersions(
          "timestamp=" + timestamp,
          new ListOffsetsRequest(
              -1,
              (byte) 0,
              List.of(new ListOffsetsRequest.Topic("orders", partitions)),
              TIMEOUT_MS));
    }
    for (int epoch : new int[] {-1, 0, 5}) {
      var partitions =
          List.of(
              new OffsetForLeaderEpochRequest.Partition(0, -1, epoch),
              new OffsetForLeaderEpochRequest.Partition(1, epoch, 0),
              new OffsetForLeaderEpochRequest.Partition(9, -1, 0));
      transcript.recordAllVersions(
          "epoch=" + epoch,
          new OffsetForLeaderEpochRequest(
              -1, List.of(new OffsetForLeaderEpochRequest.Topic("orders", partitions))));
    }
  }

  private ProduceRequest createProduce(int partition, int acks, ByteBuffer records) {
    return new ProduceRequest(
        null,
        (short) acks,
        TIMEOUT_MS,
        List.of(
            new ProduceRequest.Topic(
                "orders",
                ordersId,
                List.of(new ProduceRequest.Partition(partition, new Records.Memory(records))))));
  }

  private static ByteBuffer createBatch(RecordBatchBuilder builder, long timestampMs) {
    return builder
        .append(timestampMs, UTF_8.encode("first"), UTF_8.encode("value"))
        .append(timestampMs, UTF_8.encode("second"), UTF_8.encode("value"))
        .build(0, -1);
  }

  private static FetchRequest createFetch(
      String topic, Uuid topicId, int index, int leaderEpoch, long offset) {
    var partition =
        new FetchRequestBuilder.Partition()
            .setPartition(index)
            .setCurrentLeaderEpoch(leaderEpoch)
            .setFetchOffset(offset)
            .setPartitionMaxBytes(1 << 20)
            .build();
    return new FetchRequestBuilder()
        .setTopics(List.of(new FetchRequest.Topic(topic, topicId, List.of(partition))))
        .build();
  }
}
