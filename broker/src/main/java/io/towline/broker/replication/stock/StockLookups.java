package io.towline.broker.replication.stock;

import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.producer.DescribedProducers;
import io.towline.network.RequestSender;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import io.towline.protocol.record.RecordBatch;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Turns one Fetch response of a stock leader into what a Towline leader would have sent. Confined
 * to the thread of that leader's connection.
 */
public final class StockLookups {
  private final LocalBroker broker;
  private final StartOffsetLookup startOffsets = new StartOffsetLookup();
  private final EpochStartLookup epochStarts = new EpochStartLookup();
  private final UnthrottledReads unthrottledReads = new UnthrottledReads();

  public StockLookups(LocalBroker broker) {
    this.broker = broker;
  }

  /**
   * Calls one of the handlers: at once if {@code response} lacks nothing, or else in {@link
   * #sendRequests}.
   */
  public void completeResponse(
      PartitionReplica replica,
      FetchRequest.Partition position,
      FetchResponse.Partition response,
      List<RecordBatch> batches,
      BiConsumer<FetchResponse.Partition, List<RecordBatch>> resultHandler,
      Consumer<String> failureHandler) {
    if (response.errorCode() == ErrorCode.OFFSET_OUT_OF_RANGE.code()
        && response.logStartOffset() < 0) {
      startOffsets.addPartition(
          replica.getTopic(),
          replica.getId(),
          position.currentLeaderEpoch(),
          (startOffset, producers) -> {
            Records state =
                DescribedProducers.encodeState(
                    producers, startOffset, broker.getScheduler().getWallClockMs());
            resultHandler.accept(
                new FetchResponseBuilder.Partition()
                    .setErrorCode(response.errorCode())
                    .setLogStartOffset(startOffset)
                    .build(),
                RecordBatch.split(state.toBuffer()));
          });
      return;
    }
    if (response.errorCode() == ErrorCode.NONE.code()
        && batches.isEmpty()
        && response.divergingEpoch().endOffset() < 0
        && replica.getFetches().isStartingLastRecordCheck()) {
      unthrottledReads.addPartition(
          replica.getId(), position, read -> resultHandler.accept(response, read));
      return;
    }
    var search = new EpochStartSearch(position, batches);
    if (search.isComplete()) {
      resultHandler.accept(response, batches);
      return;
    }
    epochStarts.addPartition(
        replica.getTopic(),
        position,
        search,
        () -> {
          if (search.isComplete()) {
            resultHandler.accept(response, search.getBatches());
          } else {
            failureHandler.accept("it did not report where an epoch starts");
          }
        });
  }

  /** Returns why the result for {@code replica} lacks the leader's start offset. */
  public Optional<String> findProblem(PartitionReplica replica) {
    return startOffsets.findProblem(replica.getTopic(), replica.getId().index());
  }

  public boolean isEmpty() {
    return startOffsets.isEmpty() && epochStarts.isEmpty() && unthrottledReads.isEmpty();
  }

  /** Calls the remaining handlers, and then {@code completion}. */
  public void sendRequests(RequestSender sender, int timeoutMs, Runnable completion) {
    Runnable readBatches = () -> unthrottledReads.sendRequests(sender, timeoutMs, completion);
    Runnable lookUpEpochs =
        () -> epochStarts.sendRequests(sender, broker.getId(), timeoutMs, readBatches);
    if (startOffsets.isEmpty()) {
      lookUpEpochs.run();
    } else {
      startOffsets.sendRequest(sender, broker.getId(), timeoutMs, lookUpEpochs);
    }
  }
}
