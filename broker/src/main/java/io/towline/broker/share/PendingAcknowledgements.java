package io.towline.broker.share;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.PartitionId;
import io.towline.config.concurrent.Scheduler;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.share.AcknowledgedTopic;
import io.towline.protocol.message.share.AcknowledgementBatch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The acknowledgements of one request, until the coordinators have stored them. */
final class PendingAcknowledgements {
  /** Covers a coordinator's failover, within the 30 s of a client's request. */
  private static final long TIMEOUT_MS = 15_000;

  private final PartitionResults results;
  private final Runnable continuation;

  /** For each partition that waits, what prepares it for a retry. */
  private final Map<PartitionId, Runnable> timeoutHandlers = new LinkedHashMap<>();

  private @Nullable Runnable timerCancellation;

  PendingAcknowledgements(PartitionResults results, Runnable continuation) {
    this.results = results;
    this.continuation = continuation;
  }

  /** Applies the acknowledgements in {@code topics}, and continues once each has its result. */
  void start(
      List<AcknowledgedTopic> topics,
      boolean allowsRenewal,
      String memberId,
      Function<PartitionId, SharePartition> partitionGetter,
      Scheduler scheduler) {
    var batchesById = new LinkedHashMap<PartitionId, List<AcknowledgementBatch>>();
    for (AcknowledgedTopic topic : topics) {
      topic
          .partitions()
          .forEach(partition ->
              batchesById
                  .computeIfAbsent(
                      new PartitionId(topic.topicId(), partition.partitionIndex()),
                      _ -> new ArrayList<>())
                  .addAll(partition.acknowledgementBatches()));
    }
    batchesById.forEach((id, batches) -> {
      results.setAcknowledgeError(id, null);
      try {
        if (!batches.isEmpty()) {
          validateBatches(batches, allowsRenewal);
          SharePartition partition = partitionGetter.apply(id);
          partition.acknowledgeRecords(memberId, batches, error -> completePartition(id, error));
          timeoutHandlers.put(id, () -> partition.expectRetry(memberId, batches));
        }
      } catch (ApiException e) {
        results.setAcknowledgeError(id, e);
      }
    });
    if (timeoutHandlers.isEmpty()) {
      continuation.run();
    } else {
      timerCancellation = scheduler.schedule(this::handleTimeout, TIMEOUT_MS);
    }
  }

  /** The acknowledgements may still take effect after this error. */
  private void handleTimeout() {
    timeoutHandlers.values().forEach(Runnable::run);
    List.copyOf(timeoutHandlers.keySet())
        .forEach(id -> completePartition(id, ErrorCode.COORDINATOR_NOT_AVAILABLE));
  }

  private void completePartition(PartitionId id, ErrorCode error) {
    if (timeoutHandlers.remove(id) != null) {
      results.setAcknowledgeError(id, error == ErrorCode.NONE ? null : new ApiException(error));
      if (timeoutHandlers.isEmpty()) {
        requireNonNull(timerCancellation).run();
        continuation.run();
      }
    }
  }

  private static void validateBatches(List<AcknowledgementBatch> batches, boolean allowsRenewal) {
    long previousOffset = -1;
    byte maxType = allowsRenewal ? AcknowledgementBatch.RENEW : AcknowledgementBatch.REJECT;
    for (AcknowledgementBatch batch : batches) {
      ApiException.requireValidRequest(
          previousOffset < batch.firstOffset() && batch.firstOffset() <= batch.lastOffset(),
          "Acknowledged offsets must ascend.");
      ApiException.requireValidRequest(
          batch.types().length == 1
              || batch.types().length - 1 == batch.lastOffset() - batch.firstOffset(),
          "An acknowledgement needs one type, or one for each offset.");
      for (byte type : batch.types()) {
        ApiException.requireValidRequest(
            type >= 0 && type <= maxType,
            "An acknowledgement has an unknown type, or renews without isRenewAck.");
      }
      previousOffset = batch.lastOffset();
    }
  }
}
