package io.towline.raft.fanout;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.towline.config.concurrent.Scheduler;
import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.raft.core.fetch.FetchCall;
import io.towline.raft.core.fetch.FetchDecision;
import io.towline.raft.core.fetch.FetchPolicy;
import io.towline.raft.core.model.LogTail;
import io.towline.raft.core.model.LogView;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.SnapshotFile;
import io.towline.raft.disk.ActiveSegment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries out a {@link CommittedLogSource}'s decisions, with bytes from the tail or the disk. */
final class FetchResponder implements ObserverLoop.Responder {
  /** Copying less than this is cheaper than a reference count and a gathering write. */
  private static final int MIN_SHARED_BYTES = 4096;

  /** A file region takes three TCP transmissions in place of one, which pays from this size on. */
  private static final int MIN_FILE_REGION_BYTES = 128 << 10;

  /**
   * An observer that is further behind on a new connection starts on a catch-up thread. The limit
   * rises to {@link #MAX_JOINING_LAG_BYTES} as its link proves fast enough for such a reply.
   */
  private static final int MIN_JOINING_LAG_BYTES = 128 << 10;

  private static final int MAX_JOINING_LAG_BYTES = 1 << 20;

  private final FetchPolicy policy;
  private final boolean isStrict;
  private final Supplier<QuorumView> views;
  private final FanOut.VoterPath voterPath;
  private final List<CatchUpLoop> catchUpLoops;
  private final CommittedLogSource source;
  private final Scheduler clock;
  private final SnapshotRefresh snapshotRefresh;
  private final SmallReplyCache smallReplies;
  private final SharedWindow window;
  private final ChunkCache chunks;

  FetchResponder(
      RaftConfig config,
      Supplier<QuorumView> views,
      FanOut.VoterPath voterPath,
      List<CatchUpLoop> catchUpLoops,
      CommittedLogSource source,
      Scheduler clock,
      IntFunction<ByteBuf> bufferFactory) {
    policy = new FetchPolicy(config);
    smallReplies = new SmallReplyCache(policy);
    isStrict = config.isStrict();
    this.views = views;
    this.voterPath = voterPath;
    this.catchUpLoops = catchUpLoops;
    this.source = source;
    this.clock = clock;
    snapshotRefresh = new SnapshotRefresh(source::requestSnapshot);
    window = new SharedWindow(bufferFactory);
    chunks = new ChunkCache(bufferFactory);
  }

  /** Returns whether the records from {@code fetchOffset}, which exist, are catch-up traffic. */
  boolean needsCatchUp(QuorumView view, ObserverSession session, long fetchOffset) {
    LogTail tail = view.log().tail();
    return !tail.contains(fetchOffset)
        || (!session.isLive
            && !isStrict
            && tail.getSizeBytes(fetchOffset, view.highWatermark())
                > Math.clamp(
                    session.replySizer.getLimitBytes(),
                    MIN_JOINING_LAG_BYTES,
                    MAX_JOINING_LAG_BYTES));
  }

  void releaseUnusedBuffers() {
    smallReplies.clear();
    chunks.clearIfUnused();
  }

  void releaseBuffers() {
    window.clear();
    chunks.clear();
  }

  @Override
  public ObserverLoop.Outcome tryAnswer(
      PendingFetch fetch, boolean canWait, @Nullable SendBudget budget) {
    // One view decides and fills the whole reply, so it is consistent with one state.
    QuorumView view = views.get();
    if (FetchPolicy.isVoter(view, fetch.call().replicaKey())) {
      fetch.session().fetchOffset = -1;
      voterPath.submitRequest(fetch.exchange());
      return ObserverLoop.Outcome.ANSWERED;
    }
    FetchDecision decision =
        source.decideFetch(view, fetch.call(), fetch.session().lastSentHighWatermark, canWait);
    if (waitsForMissingSnapshot(view, fetch.call(), decision)) {
      if (canWait) {
        return ObserverLoop.Outcome.PARKED;
      }
      sendResponse(fetch, policy.buildWaitResponse(view, fetch.call()), -1);
      return ObserverLoop.Outcome.ANSWERED;
    }
    switch (decision) {
      case FetchDecision.Park _ -> {
        return ObserverLoop.Outcome.PARKED;
      }
      case FetchDecision.Reply reply -> {
        if (canWait && waitsForNewerSnapshot(view, reply)) {
          return ObserverLoop.Outcome.PARKED;
        }
        sendReply(fetch, view, reply);
      }
      case FetchDecision.Serve serve -> {
        if (needsCatchUp(view, fetch.session(), fetch.call().fetchOffset())) {
          catchUpLoops
              .get(fetch.session().loopIndex)
              .submit(
                  fetch.exchange(), fetch.session(), maxBytes -> sendChunk(fetch, view, maxBytes));
        } else if (budget == null) {
          return ObserverLoop.Outcome.THROTTLED;
        } else {
          sendFromTail(fetch, view, serve.toOffset(), budget);
        }
      }
    }
    return ObserverLoop.Outcome.ANSWERED;
  }

  @Override
  public void answerWithoutRecords(PendingFetch fetch) {
    QuorumView view = views.get();
    if (source.decideFetch(view, fetch.call(), -1, false) instanceof FetchDecision.Reply reply) {
      sendReply(fetch, view, reply);
    } else {
      sendBatches(fetch, view, Records.EMPTY);
    }
  }

  private boolean waitsForMissingSnapshot(QuorumView view, FetchCall call, FetchDecision decision) {
    return policy.needsNewSnapshot(view, call)
        && (decision instanceof FetchDecision.Serve
            || (decision instanceof FetchDecision.Reply reply
                && FetchPolicy.offersSnapshot(reply.response())))
        && snapshotRefresh.deferCatchUp(view.log().findLatestSnapshot(), clock.getNowMs());
  }

  private boolean waitsForNewerSnapshot(QuorumView view, FetchDecision.Reply reply) {
    SnapshotFile latest = view.log().findLatestSnapshot();
    return !isStrict
        && latest != null
        && !reply.isValid()
        && FetchPolicy.offersSnapshot(reply.response())
        && snapshotRefresh.deferOffer(
            latest,
            FetchPolicy.estimateCommittedBytes(view, latest.id().endOffset()),
            clock.getNowMs());
  }

  /** Sends committed records only, since the disk can lose an uncommitted suffix before a read. */
  private int sendChunk(PendingFetch fetch, QuorumView view, int roundShareBytes)
      throws IOException {
    long fromOffset = fetch.call().fetchOffset();
    long toOffset = view.highWatermark();
    int maxBytes = Math.min(roundShareBytes, policy.getReadBytes(fetch.call()));
    LogTail tail = view.log().tail();
    BatchBuffer.Slice slice =
        tail.contains(fromOffset)
            ? readTailChunk(tail, fromOffset, toOffset, maxBytes)
            : readDiskChunk(fromOffset, toOffset, maxBytes);
    Records batches = slice == null ? Records.EMPTY : holdUntilWritten(fetch, slice);
    sendBatches(fetch, view, batches);
    return batches.sizeBytes();
  }

  private void sendFromTail(PendingFetch fetch, QuorumView view, long toOffset, SendBudget budget) {
    long sizeBytes = view.log().tail().getSizeBytes(fetch.call().fetchOffset(), toOffset);
    // Strict replies may hold uncommitted records, which must not enter a shared buffer.
    FetchResponse response =
        isStrict || sizeBytes < MIN_SHARED_BYTES
            ? smallReplies.getResponse(view, fetch.call(), toOffset)
            : policy.buildResponse(
                view, fetch.call(), readTail(fetch, view.log(), toOffset, sizeBytes));
    Records batches =
        requireNonNull(response.responses().getFirst().partitions().getFirst().records());
    fetch.session().lastReplyIndex = budget.getReplyCount();
    budget.addTransfer(fetch.session(), batches.sizeBytes(), clock.getNowMs());
    sendResponse(fetch, response, view.highWatermark());
  }

  /** Returns the batches from the cheaper source: the segment's file or off-heap memory. */
  private Records readTail(PendingFetch fetch, LogView log, long toOffset, long sizeBytes) {
    long fromOffset = fetch.call().fetchOffset();
    int maxBytes = policy.getReadBytes(fetch.call());
    LogTail tail = log.tail();
    if (sizeBytes >= MIN_FILE_REGION_BYTES
        && sizeBytes <= maxBytes
        && !fetch.exchange().listener().protocol().usesTls()) {
      ActiveSegment.Region region = source.findRegion(log, fromOffset, toOffset);
      if (region != null) {
        releaseAfterWrite(fetch, region.releaser());
        return region.records();
      }
    }
    BatchBuffer.Slice slice = window.read(tail, fromOffset, toOffset, maxBytes);
    return holdUntilWritten(
        fetch, slice != null ? slice : readTailChunk(tail, fromOffset, toOffset, maxBytes));
  }

  private BatchBuffer.Slice readTailChunk(
      LogTail tail, long fromOffset, long toOffset, int maxBytes) {
    BatchBuffer.Slice cached = chunks.read(fromOffset, toOffset, maxBytes);
    return cached != null
        ? cached
        : chunks.addAndRead(
            tail.read(fromOffset, toOffset, ChunkCache.CHUNK_BYTES),
            fromOffset,
            toOffset,
            maxBytes);
  }

  /** Returns null if the log has no committed batch at {@code fromOffset}. */
  private BatchBuffer.@Nullable Slice readDiskChunk(long fromOffset, long toOffset, int maxBytes)
      throws IOException {
    BatchBuffer.Slice cached =
        fromOffset < toOffset ? chunks.read(fromOffset, toOffset, maxBytes) : null;
    if (cached != null) {
      return cached;
    }
    ByteBuffer batches = source.readLog(fromOffset, toOffset, ChunkCache.CHUNK_BYTES);
    return batches.hasRemaining()
        ? chunks.addAndRead(batches, fromOffset, toOffset, maxBytes)
        : null;
  }

  private static Records holdUntilWritten(PendingFetch fetch, BatchBuffer.Slice slice) {
    releaseAfterWrite(fetch, slice.owner()::release);
    return new Records.Memory(slice.batches());
  }

  private static void releaseAfterWrite(PendingFetch fetch, Runnable releaser) {
    fetch.session().isWritePending = true;
    fetch
        .exchange()
        .setWriteListener(() -> {
          fetch.session().isWritePending = false;
          releaser.run();
        });
  }

  private void sendBatches(PendingFetch fetch, QuorumView view, Records batches) {
    sendResponse(fetch, policy.buildResponse(view, fetch.call(), batches), view.highWatermark());
  }

  private void sendReply(PendingFetch fetch, QuorumView view, FetchDecision.Reply reply) {
    // A replica ignores the high watermark beside a divergence or a snapshot id.
    sendResponse(fetch, reply.response(), reply.isValid() ? view.highWatermark() : -1);
  }

  private void sendResponse(PendingFetch fetch, FetchResponse response, long highWatermark) {
    fetch.session().lastSentHighWatermark = highWatermark;
    fetch.session().answeredMs = clock.getNowMs();
    fetch.exchange().sendResponse(response);
  }
}
