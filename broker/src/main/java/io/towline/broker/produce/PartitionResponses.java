package io.towline.broker.produce;

import io.towline.broker.partition.LeaderAddress;
import io.towline.broker.partition.Replicas;
import io.towline.broker.producer.AppendResult;
import io.towline.metadata.Topic;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.ProduceResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the partitions of one Produce response, and collects the leaders that they name. */
final class PartitionResponses {
  private static final ProduceResponse.CurrentLeader NO_LEADER =
      new ProduceResponse.CurrentLeader(-1, -1);
  private static final int FIRST_STORAGE_ERROR_VERSION = 4;
  private static final int FIRST_LEADER_HINT_VERSION = 10;

  private final Replicas replicas;
  private final ProduceOrigin producer;
  private final List<ProduceResponse.NodeEndpoint> endpoints = new ArrayList<>(0);

  PartitionResponses(Replicas replicas, ProduceOrigin producer) {
    this.replicas = replicas;
    this.producer = producer;
  }

  List<ProduceResponse.NodeEndpoint> getEndpoints() {
    return endpoints;
  }

  static ProduceResponse.Partition createSuccess(
      int index, AppendResult result, boolean usesLogAppendTime, long logStartOffset) {
    return new ProduceResponse.Partition(
        index,
        // Clients take this error for a success without an offset.
        (result.equals(AppendResult.DUPLICATE_WITHOUT_OFFSET)
                ? ErrorCode.DUPLICATE_SEQUENCE_NUMBER
                : ErrorCode.NONE)
            .code(),
        result.baseOffset(),
        usesLogAppendTime ? result.maxTimestamp() : -1,
        logStartOffset,
        List.of(),
        null,
        NO_LEADER);
  }

  ProduceResponse.Partition createFailure(
      @Nullable Topic topic, int index, ApiException refusal, long logStartOffset) {
    ErrorCode error =
        refusal.error() == ErrorCode.KAFKA_STORAGE_ERROR
                && producer.version() < FIRST_STORAGE_ERROR_VERSION
            ? ErrorCode.NOT_LEADER_OR_FOLLOWER
            : refusal.error();
    List<ProduceResponse.RecordError> recordErrors =
        refusal instanceof BatchValidator.InvalidRecordsException invalid
            ? invalid.recordErrors
            : List.of();
    return new ProduceResponse.Partition(
        index,
        error.code(),
        -1,
        -1,
        reportsLogStart(error) ? logStartOffset : -1,
        recordErrors,
        refusal.getMessage(),
        addLeaderHint(topic, index, error));
  }

  /** A producer compares it with its last offset, to tell deleted records from lost ones. */
  private static boolean reportsLogStart(ErrorCode error) {
    return switch (error) {
      case NOT_LEADER_OR_FOLLOWER,
          KAFKA_STORAGE_ERROR,
          CORRUPT_MESSAGE,
          MESSAGE_TOO_LARGE,
          RECORD_LIST_TOO_LARGE ->
          false;
      default -> true;
    };
  }

  private ProduceResponse.CurrentLeader addLeaderHint(
      @Nullable Topic topic, int index, ErrorCode error) {
    LeaderAddress hint =
        topic == null
            ? null
            : replicas.findLeaderHint(error, topic.id(), index, producer.listenerName());
    if (hint == null || producer.version() < FIRST_LEADER_HINT_VERSION) {
      return NO_LEADER;
    }
    var endpoint =
        new ProduceResponse.NodeEndpoint(hint.leaderId(), hint.host(), hint.port(), hint.rack());
    if (!endpoints.contains(endpoint)) {
      endpoints.add(endpoint);
    }
    return new ProduceResponse.CurrentLeader(hint.leaderId(), hint.leaderEpoch());
  }
}
