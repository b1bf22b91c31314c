package io.towline.broker.manager;

import io.towline.broker.fetch.Fetches;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.replication.PeerCopy;
import io.towline.broker.replication.Peers;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.network.Futures;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.log.BatchCursor;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks a leader for the offsets that a follower's log is marked as lacking. The conversion of
 * release 0.3.0 took some compaction gaps for lost segments, and such a log must not be discarded.
 * Its steps run one at a time. See journal/bugs/storage/D-120-upgrade-discards-converted-log.md.
 */
final class ConvertedGapCheck {
  private static final Logger LOG = LoggerFactory.getLogger(ConvertedGapCheck.class);
  private static final long RETRY_DELAY_MS = 250;

  /** Limits how long one task occupies a disk thread. */
  private static final int STEP_BYTES = 4 << 20;

  private final LocalBroker broker;
  private final Peers peers;
  private final PartitionLog log;
  private final int leaderEpoch;
  private final Consumer<Boolean> listener;
  private final BatchCursor batches;

  /** The log lacks no record of the leader below this offset. */
  private long checkedOffset;

  /** {@code listener} gets whether the leader in {@code leaderEpoch} shows {@code log} complete. */
  ConvertedGapCheck(
      LocalBroker broker,
      Peers peers,
      PartitionLog log,
      int leaderEpoch,
      Consumer<Boolean> listener) {
    this.broker = broker;
    this.peers = peers;
    this.log = log;
    this.leaderEpoch = leaderEpoch;
    this.listener = listener;
    checkedOffset = log.getStartOffset();
    batches = new BatchCursor(log, checkedOffset, Long.MAX_VALUE);
  }

  void start() {
    broker.getDiskExecutor().execute(() -> scanLog(/* isFirstStep= */ true));
  }

  private boolean hasFillerWithoutMarkers() throws IOException {
    for (Segment segment : log.getSegments().copySegments()) {
      if (segment.getMaxTimestamp() < 0) {
        ByteBuffer bytes =
            new BatchCursor(log, segment.getBaseOffset(), segment.getEndOffset()).next();
        if (bytes != null && FillerBatches.replacesNoMarkers(RecordBatch.wrap(bytes))) {
          return true;
        }
      }
    }
    return false;
  }

  private void scanLog(boolean isFirstStep) {
    try {
      if (isFirstStep && !hasFillerWithoutMarkers()) {
        reportResult(false);
      } else {
        scanNextBatches();
      }
    } catch (IOException e) {
      LOG.error("Cannot check the gaps of {}: {}", log.getDirectory(), e.toString());
      reportResult(false);
    }
  }

  private void scanNextBatches() throws IOException {
    for (long sizeBytes = 0; sizeBytes < STEP_BYTES; ) {
      ByteBuffer bytes = batches.next();
      if (bytes == null) {
        reportResult(true);
        return;
      }
      RecordBatch batch = RecordBatch.wrap(bytes);
      if (FillerBatches.replacesLostRecords(batch)) {
        // Recovery writes a filler of this kind only at the start of a log.
        if (checkedOffset > log.getStartOffset() && FillerBatches.replacesNoMarkers(batch)) {
          fetchGap(batch.endOffset());
        } else {
          reportResult(false);
        }
        return;
      }
      sizeBytes += bytes.remaining();
      checkedOffset = batch.endOffset();
    }
    scheduleScan();
  }

  private void scheduleScan() {
    broker.getDiskExecutor().execute(() -> scanLog(/* isFirstStep= */ false));
  }

  private void fetchGap(long endOffset) {
    var id = new PartitionId(log.getTopicId(), log.getPartition());
    MetadataImage image = broker.getImage();
    Partition state = image.getPartition(id.topicId(), id.index());
    Broker leader =
        state == null || state.leaderEpoch() != leaderEpoch
            ? null
            : image.getBroker(state.leader());
    if (leader == null) {
      reportResult(false);
      return;
    }
    Futures.handleResult(
        new PeerCopy(peers, leader, id, /* hasReliableGaps= */ false).sendFetch(checkedOffset),
        (response, _) -> {
          if (response == null || !tryCheckGap(response, endOffset)) {
            broker.getScheduler().schedule(() -> fetchGap(endOffset), RETRY_DELAY_MS);
          }
        });
  }

  /** Returns false if {@code response} decides nothing. */
  private boolean tryCheckGap(FetchResponse response, long endOffset) {
    FetchResponse.Partition result = Fetches.findPartition(response).orElse(null);
    if (result == null
        || (result.errorCode() != ErrorCode.NONE.code()
            && result.errorCode() != ErrorCode.OFFSET_OUT_OF_RANGE.code())) {
      return false;
    }
    List<RecordBatch> fetched;
    try {
      fetched = Fetches.readBatches(result);
    } catch (MalformedInputException _) {
      return false;
    }
    if (fetched.isEmpty()
        || fetched.stream()
            .anyMatch(batch -> batch.baseOffset() < endOffset && batch.recordCount() > 0)) {
      reportResult(false);
    } else if (fetched.getLast().endOffset() < endOffset) {
      checkedOffset = fetched.getLast().endOffset();
      fetchGap(endOffset);
    } else {
      checkedOffset = endOffset;
      scheduleScan();
    }
    return true;
  }

  private void reportResult(boolean isComplete) {
    broker.getScheduler().execute(() -> listener.accept(isComplete));
  }
}
