package io.towline.simulator.dataplane;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.protocol.record.TransactionMarker;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Acts as the producers, the coordinator and a {@code read_committed} consumer of partition 0. */
final class ScriptedTransactions {
  static final int COORDINATOR_EPOCH = 5;

  private final ScriptedCluster cluster;

  ScriptedTransactions(ScriptedCluster cluster) {
    this.cluster = cluster;
  }

  /** Creates a batch with one record, whose key is the first character of {@code value}. */
  static ByteBuffer createBatch(long producerId, int epoch, int sequence, String value) {
    return new RecordBatchBuilder()
        .setTransactional(true)
        .setProducer(producerId, (short) epoch, sequence)
        .append(Batches.TIMESTAMP, UTF_8.encode(value.substring(0, 1)), UTF_8.encode(value))
        .build(0, -1);
  }

  static WriteTxnMarkersRequest.Marker createMarker(
      long producerId, int epoch, boolean isCommit, int coordinatorEpoch, int transactionVersion) {
    return new WriteTxnMarkersRequest.Marker(
        producerId,
        (short) epoch,
        isCommit,
        List.of(new WriteTxnMarkersRequest.Topic(ScriptedCluster.TOPIC, new int[] {0})),
        coordinatorEpoch,
        (byte) transactionVersion);
  }

  ScriptedBroker getLeader() {
    return cluster.getBroker(cluster.getPartition().leader());
  }

  void setVerificationResult(ErrorCode error) {
    getLeader()
        .getPlane()
        .setTransactionVerifier(
            (_, executor, callback) -> executor.execute(() -> callback.accept(error)));
  }

  long writeRecord(long producerId, int epoch, int sequence, String value) {
    setVerificationResult(ErrorCode.NONE);
    return cluster.writeAndCommit(createBatch(producerId, epoch, sequence, value));
  }

  CompletableFuture<ErrorCode> sendMarker(WriteTxnMarkersRequest.Marker marker) {
    var result = new CompletableFuture<ErrorCode>();
    getLeader()
        .getPlane()
        .getMarkerHandler()
        .writeMarkers(
            new WriteTxnMarkersRequest(List.of(marker)),
            getLeader().getScheduler(),
            response ->
                result.complete(
                    ErrorCode.forCode(
                        response
                            .markers()
                            .getFirst()
                            .topics()
                            .getFirst()
                            .partitions()
                            .getFirst()
                            .errorCode())));
    return result;
  }

  ErrorCode writeMarker(WriteTxnMarkersRequest.Marker marker) {
    return cluster.awaitResponse(sendMarker(marker));
  }

  void commitTransaction(long producerId, int epoch) {
    assertThat(writeMarker(createMarker(producerId, epoch, true, COORDINATOR_EPOCH, 0)))
        .isEqualTo(ErrorCode.NONE);
  }

  void abortTransaction(long producerId, int epoch) {
    assertThat(writeMarker(createMarker(producerId, epoch, false, COORDINATOR_EPOCH, 0)))
        .isEqualTo(ErrorCode.NONE);
  }

  FetchResponse.Partition fetchCommitted(long offset) {
    FetchRequest request =
        Batches.buildFetch(cluster.getTopicId(), Batches.createPosition(0, offset))
            .setIsolationLevel((byte) 1)
            .build();
    return cluster
        .awaitResponse(getLeader().fetch(request, ScriptedBroker.CALLER))
        .responses()
        .getFirst()
        .partitions()
        .getFirst();
  }

  List<String> readCommitted(long offset) {
    FetchResponse.Partition response = fetchCommitted(offset);
    var values = new ArrayList<>(listCommittedValues(response));
    List<RecordBatch> batches = RecordBatch.split(requireNonNull(response.records()).toBuffer());
    if (!batches.isEmpty()) {
      values.addAll(readCommitted(batches.getLast().endOffset()));
    }
    return values;
  }

  /**
   * Like a client, discards a listed producer's records from the listed offset to its abort marker.
   */
  static List<String> listCommittedValues(FetchResponse.Partition response) {
    assertThat(response.errorCode()).isZero();
    var ranges = new ArrayDeque<>(requireNonNull(response.abortedTransactions()));
    var abortedIds = new HashSet<Long>();
    var values = new ArrayList<String>();
    for (RecordBatch batch : RecordBatch.split(requireNonNull(response.records()).toBuffer())) {
      while (!ranges.isEmpty() && ranges.getFirst().firstOffset() <= batch.lastOffset()) {
        abortedIds.add(ranges.removeFirst().producerId());
      }
      TransactionMarker marker = TransactionMarker.parse(batch);
      if (marker != null && !marker.isCommit()) {
        abortedIds.remove(batch.producerId());
      } else if (marker == null && !abortedIds.contains(batch.producerId())) {
        values.addAll(Batches.readValues(batch.toBuffer()));
      }
    }
    return values;
  }
}
