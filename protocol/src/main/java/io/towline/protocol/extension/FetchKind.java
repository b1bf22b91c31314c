package io.towline.protocol.extension;

import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchRequest;

/**
 * What a Fetch of the metadata log asks for. Stock always sends {@code isolationLevel} 0 and
 * ignores that field.
 */
public enum FetchKind {
  /** Stock's request, which only the leader serves. */
  REPLICA,
  /** Committed records from any node that has them: {@code isolationLevel} is READ_COMMITTED. */
  COMMITTED,
  /** Like {@link #COMMITTED} with {@code maxBytes} 0. The response has no records. */
  HIGH_WATERMARK;

  private static final byte READ_COMMITTED = 1;

  /** Returns {@link #REPLICA} also for a Fetch of any other topic. */
  public static FetchKind read(FetchRequest request) {
    if (request.isolationLevel() != READ_COMMITTED
        || request.getSenderId() < 0
        || request.topics().size() != 1
        || !request.topics().getFirst().topicId().equals(Uuid.METADATA_TOPIC_ID)) {
      return REPLICA;
    }
    return request.maxBytes() == 0 ? HIGH_WATERMARK : COMMITTED;
  }

  /** Converts a {@link #REPLICA} request to this kind, with {@code maxWaitMs}. */
  public FetchRequest convertRequest(FetchRequest request, int maxWaitMs) {
    return new FetchRequest(
        request.getSenderId(),
        maxWaitMs,
        request.minBytes(),
        this == HIGH_WATERMARK ? 0 : request.maxBytes(),
        this == REPLICA ? request.isolationLevel() : READ_COMMITTED,
        request.sessionId(),
        request.sessionEpoch(),
        request.topics(),
        request.forgottenTopicsData(),
        request.rackId(),
        request.clusterId(),
        request.replicaState());
  }
}
