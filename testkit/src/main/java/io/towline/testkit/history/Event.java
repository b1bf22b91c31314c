package io.towline.testkit.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Set;

/**
 * One line of a history. Times are microseconds on the recorder's monotonic clock: {@code
 * startMicros} is read before a request is sent, and {@code endMicros} after its reply arrives.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
  /** The first event. Promises about a node's own replies apply to Towline's nodes only. */
  record Setup(Set<Integer> stockControllerIds, Set<Integer> brokerIds, Set<Integer> stockBrokerIds)
      implements Event {
    public boolean hasOnlyStockBrokers() {
      return stockBrokerIds.containsAll(brokerIds);
    }
  }

  /** Node {@code nodeId} ran an earlier release, with fewer promises, until {@code timeMicros}. */
  record Upgrade(int nodeId, long timeMicros) implements Event {}

  /** The last event: faults had ended, the cluster had recovered, and the final reads are done. */
  record Completion(long timeMicros) implements Event {}

  /** An injected fault. No check depends on it; it helps to explain a violation. */
  record Fault(String kind, List<Integer> nodeIds, long startMicros, long endMicros)
      implements Event {}

  /** The process of node {@code nodeId} had ended by {@code timeMicros}. */
  record Exit(int nodeId, long timeMicros) implements Event {}

  /** Something that a client did, which the report counts under {@code countName}. */
  record Action(String countName, long timeMicros) implements Event {}

  /** An error that the cluster must never give to this client, or a failure to recover. */
  record Failure(String client, String error, long timeMicros) implements Event {}

  /** What a {@link TopicOperation} asks for. */
  enum TopicAction {
    CREATE,
    DELETE,
    GROW
  }

  /** The answer to a {@link TopicOperation}. {@code UNKNOWN} may take effect at any later time. */
  enum Outcome {
    SUCCESS,
    TOPIC_EXISTS,
    NO_SUCH_TOPIC,
    TOO_FEW_PARTITIONS,
    /** A controller's refusal, after which only a stock controller's change may still commit. */
    NOT_CONTROLLER,
    UNKNOWN;

    /** Returns whether the answer tells the state of the topic. */
    public boolean isAnswer() {
      return this != NOT_CONTROLLER && this != UNKNOWN;
    }
  }

  /**
   * A request that the client sent once to {@code nodeId}: a controller, or a broker if {@code
   * forwarded}. {@code partitionCount} is the count that it asks for, and 0 for a deletion.
   */
  record TopicOperation(
      String topic,
      TopicAction action,
      int partitionCount,
      boolean validateOnly,
      int nodeId,
      boolean forwarded,
      Outcome outcome,
      long startMicros,
      long endMicros)
      implements Event {}

  /**
   * The answer to the creation of a topic with a replica on every broker. The same request created
   * a topic with one replica, so some broker was live.
   */
  record Placement(String topic, boolean isRefused, long startMicros, long endMicros)
      implements Event {}

  /** The offsets, exclusive at the end, and the identity of one batch of the metadata log. */
  record FetchedBatch(long baseOffset, long endOffset, int epoch, int checksum) {}

  /**
   * Controller {@code nodeId}'s reply to an observer that holds committed records only. Ids, epochs
   * and offsets that the reply lacks are -1.
   */
  record QuorumFetch(
      int nodeId,
      int leaderId,
      int epoch,
      long fetchOffset,
      long highWatermark,
      List<FetchedBatch> batches,
      long divergingOffset,
      long snapshotOffset,
      long timeMicros)
      implements Event {}

  /** The creation of entry {@code index} in the metadata. One client creates them in order. */
  record SequenceWrite(int index, boolean acknowledged, long startMicros, long endMicros)
      implements Event {}

  /** The entries that one broker shows: those below {@code endIndex}, except the missing ones. */
  record SequenceView(
      int brokerId, int endIndex, Set<Integer> missingIndexes, boolean isFinal, long timeMicros)
      implements Event {}

  /** A record sent with {@code acks=all}. The offset is -1 unless an acknowledgement named one. */
  record Produced(
      String partition,
      int producerId,
      long sequence,
      String key,
      boolean isTombstone,
      boolean acknowledged,
      long offset,
      long startMicros,
      long endMicros)
      implements Event {}

  /** The client gave {@code record} up after OUT_OF_ORDER_SEQUENCE_NUMBER. */
  record SequenceFailure(Produced record) implements Event {}

  /** A stock leader whose log ended at {@code endOffset} answered OUT_OF_ORDER_SEQUENCE_NUMBER. */
  record StockRefusal(String partition, long producerId, long endOffset, long timeMicros)
      implements Event {}

  /** The start offset that a partition's leader reported, once it is above 0. */
  record LogStart(String partition, long offset, long timeMicros) implements Event {}

  /** The end offset for consumers that a broker reported as the leader of {@code leaderEpoch}. */
  record EndOffset(
      String partition,
      int brokerId,
      int leaderEpoch,
      long offset,
      long startMicros,
      long endMicros)
      implements Event {}

  /** A broker's final answer to a Fetch at an offset that was acknowledged before the request. */
  record OffsetProbe(
      String partition, int brokerId, long offset, boolean isOutOfRange, long startMicros)
      implements Event {}

  /**
   * A broker's final answer to one copy of an idempotent batch, whose predecessors were all
   * acknowledged before the request. {@code offset} is -1 after a sequence error.
   */
  record BatchReply(
      String partition,
      int brokerId,
      int producerId,
      int sequence,
      boolean isSequenceError,
      long offset,
      long startMicros)
      implements Event {}

  /** A record that a consumer returned. A reader's events are in the order of its polls. */
  record Consumed(
      String reader,
      String partition,
      long offset,
      int leaderEpoch,
      int producerId,
      long sequence,
      String key,
      boolean isTombstone)
      implements Event {
    /** The reader that reads every partition from its start, after recovery. */
    public static final String FINAL_READER = "final";

    /** The start of the name of a reader that is a consumer group. It may read a record again. */
    public static final String GROUP_PREFIX = "group-";
  }

  /**
   * A write to a single value: a group's committed offset or a partition's replicas. Unless it is
   * {@code definite}, it was not acknowledged or may have been resent, and may apply at any time.
   */
  record RegisterWrite(
      String register,
      String value,
      boolean acknowledged,
      boolean definite,
      long startMicros,
      long endMicros)
      implements Event {}

  /** A read of the value that {@link RegisterWrite} sets. {@code brokerId} is -1 if unknown. */
  record RegisterRead(String register, String value, int brokerId, long startMicros, long endMicros)
      implements Event {
    /** The value of a register that was never written. */
    public static final String UNSET = "unset";
  }

  /** A record that a share consumer acquired. {@code startMicros} is 0 if unknown. */
  record ShareDelivery(
      String memberId, String partition, long offset, long startMicros, long endMicros)
      implements Event {}

  /** An attempt to accept or reject {@code delivery} if {@code isFinal}, or else to release it. */
  record ShareAcknowledgement(
      ShareDelivery delivery,
      boolean isFinal,
      boolean isConfirmed,
      long startMicros,
      long endMicros)
      implements Event {}

  /** What its producer knows about a {@link Transaction}. */
  enum TransactionOutcome {
    COMMITTED,
    /** The producer never asked for a commit. */
    ABORTED,
    /** The commit failed, and may take effect at any later time. */
    UNKNOWN
  }

  /** A record of a {@link Transaction}. The offset is -1 unless an acknowledgement named one. */
  record TransactionalWrite(String partition, String key, long offset) {
    /** The transactional topic from which compaction may remove superseded records. */
    public static final String COMPACTED_TOPIC = "balances";
  }

  /**
   * A transaction. Numbers start at 1, and increase for each {@code transactionalId}.
   *
   * @param hasOffset whether it sets the offset of the group named {@code transactionalId} to
   *     {@code number}
   * @param isFenced whether a successor had initialized {@code transactionalId} before any request
   *     to commit
   */
  record Transaction(
      long number,
      String transactionalId,
      List<TransactionalWrite> writes,
      boolean hasOffset,
      boolean isFenced,
      TransactionOutcome outcome,
      long endMicros)
      implements Event {}

  /** Record {@code index} of a transaction, which a {@code read_committed} consumer returned. */
  record CommittedRead(
      String reader, String partition, long offset, String key, long transactionNumber, int index)
      implements Event {}

  /**
   * The stable offset of the group named {@code transactionalId}, or 0. Its last read follows all
   * transactions.
   */
  record TransactionalOffset(
      String transactionalId, long transactionNumber, int brokerId, long startMicros)
      implements Event {}

  /** A partition's offsets once they are equal, or long after every transaction's timeout. */
  record FinalOffsets(String partition, long lastStableOffset, long highWatermark)
      implements Event {}
}
