package io.towline.controller.balance;

import static java.util.Objects.requireNonNull;

import io.towline.controller.balance.plan.Move;
import io.towline.controller.comparison.BrokerChannel;
import io.towline.controller.operation.ChangeSet;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.metadata.PartitionChangeRecordBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An experiment. It deposes a stock leader without a successor, so that no log changes, and compares
 * the log ends. It elects the successor if that has every record, and otherwise the same leader.
 */
final class StockHandovers {
  static final long STEP_INTERVAL_MS = 10;

  private static final Logger LOG = LoggerFactory.getLogger(StockHandovers.class);
  private static final int MAX_ATTEMPT_COUNT = 20;
  private static final long RETRY_DELAY_MS = 300;

  private static final class Handover {
    final Move move;
    final int leaderId;
    final Map<Integer, CompletableFuture<ListOffsetsResponse>> responses = new HashMap<>();
    int attemptCount;
    long startMs;

    Handover(Move move, int leaderId) {
      this.move = move;
      this.leaderId = leaderId;
    }
  }

  private final BrokerChannel channel;
  private final List<Handover> handovers = new ArrayList<>();

  StockHandovers(BrokerChannel channel) {
    this.channel = channel;
  }

  void addMove(Move move, int leaderId) {
    handovers.add(new Handover(move, leaderId));
  }

  void runStep(ChangeSet changes) {
    handovers.removeIf(handover -> advanceHandover(changes, handover));
  }

  private boolean advanceHandover(ChangeSet changes, Handover handover) {
    Move move = handover.move;
    long nowMs = changes.getMonotonicMs();
    PartitionEntry entry = MoveExecutor.findEntry(changes.getImage(), move.topicId(), move.index());
    if (entry == null) {
      return true;
    } else if (entry.partition().hasLeader()) {
      if (entry.partition().leader() != handover.leaderId) {
        LOG.info("Handover of partition {} was overtaken", move.index());
        return true;
      } else if (nowMs >= handover.startMs || handover.attemptCount == 0) {
        handover.attemptCount++;
        handover.startMs = nowMs;
        handover.responses.clear();
        setLeader(changes, move, Partition.NO_LEADER);
      }
      return false;
    }
    long leaderOffset = pollEndOffset(changes, handover, entry, handover.leaderId);
    long successorOffset = pollEndOffset(changes, handover, entry, move.target()[0]);
    if (leaderOffset < 0 || successorOffset < 0) {
      return false;
    }
    boolean isComplete = leaderOffset == successorOffset;
    LOG.info("Handover of partition {}: attempt {} lacks {} records after {} ms",
        move.index(), handover.attemptCount, leaderOffset - successorOffset, nowMs - handover.startMs);
    setLeader(changes, move, isComplete ? move.target()[0] : handover.leaderId);
    handover.startMs = nowMs + RETRY_DELAY_MS;
    return isComplete || handover.attemptCount == MAX_ATTEMPT_COUNT;
  }

  /** Returns -1 until the broker has answered in the leaderless epoch. */
  private long pollEndOffset(ChangeSet changes, Handover handover, PartitionEntry entry, int brokerId) {
    var lookup = new ListOffsetsRequest.Partition(entry.index(), entry.partition().leaderEpoch(), ListOffsetsRequest.LATEST);
    var request = new ListOffsetsRequest(FetchRequest.ANY_REPLICA_READER_ID, (byte) 0,
        List.of(new ListOffsetsRequest.Topic(entry.topic().name(), List.of(lookup))), 0);
    CompletableFuture<ListOffsetsResponse> response = handover.responses.computeIfAbsent(
        brokerId, _ -> channel.send(requireNonNull(changes.getImage().getBroker(brokerId)), 0, request));
    if (!response.isDone()) {
      return -1;
    }
    long offset = response.isCompletedExceptionally() ? -1 : response.join().topics().getFirst().partitions().getFirst().offset();
    if (offset < 0) {
      handover.responses.remove(brokerId);
    }
    return offset;
  }

  private static void setLeader(ChangeSet changes, Move move, int leaderId) {
    changes.append(new PartitionChangeRecordBuilder().setTopicId(move.topicId()).setPartitionId(move.index()).setLeader(leaderId).build());
  }
}
