package io.towline.raft.fanout;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.MonotonicClock;
import io.towline.raft.core.fetch.FetchDecision;
import io.towline.raft.core.fetch.FetchPolicy;
import io.towline.raft.core.model.LogTail;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.disk.MetadataDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries out {@link FetchPolicy}'s decisions, with bytes from the shared window, heap or disk. */
final class FetchResponder implements ObserverLoop.Responder {
  /** Copying less than this is cheaper than a reference count and a gathering write. */
  private static final int MIN_SHARED_BYTES = 4096;

  private final FetchPolicy policy;
  private final Supplier<QuorumView> views;
  private final FanOut.VoterPath voterPath;
  private final SharedWindow window;
  private final CatchUpLoop catchUpLoop;
  private final MetadataDirectory directory;

  FetchResponder(
      FetchPolicy policy,
      Supplier<QuorumView> views,
      FanOut.VoterPath voterPath,
      SharedWindow window,
      CatchUpLoop catchUpLoop,
      MetadataDirectory directory) {
    this.policy = policy;
    this.views = views;
    this.voterPath = voterPath;
    this.window = window;
    this.catchUpLoop = catchUpLoop;
    this.directory = directory;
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
    switch (policy.decideResponse(
        view, fetch.call(), fetch.session().lastSentHighWatermark, canWait)) {
      case FetchDecision.Park _ -> {
        return ObserverLoop.Outcome.PARKED;
      }
      case FetchDecision.Reply reply -> sendReply(fetch, view, reply);
      case FetchDecision.Serve serve -> {
        if (!view.log().tail().contains(fetch.call().fetchOffset())) {
          catchUpLoop.submit(
              fetch.exchange(), fetch.session(), maxBytes -> sendFromDisk(fetch, view, maxBytes));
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
    if (policy.decideResponse(view, fetch.call(), -1, false) instanceof FetchDecision.Reply reply) {
      sendReply(fetch, view, reply);
    } else {
      sendBatches(fetch, view, Records.EMPTY.buffer());
    }
  }

  private int sendFromDisk(PendingFetch fetch, QuorumView view, int maxBytes) throws IOException {
    // The disk can lose an uncommitted suffix before this read, so only committed bytes are read.
    ByteBuffer batches =
        directory.readLog(
            fetch.call().fetchOffset(),
            view.highWatermark(),
            Math.min(maxBytes, policy.getReadBytes(fetch.call())));
    sendBatches(fetch, view, batches);
    return batches.remaining();
  }

  private void sendFromTail(PendingFetch fetch, QuorumView view, long toOffset, SendBudget budget) {
    long fromOffset = fetch.call().fetchOffset();
    int maxBytes = policy.getReadBytes(fetch.call());
    LogTail tail = view.log().tail();
    boolean isShared =
        toOffset <= view.highWatermark()
            && tail.getSizeBytes(fromOffset, toOffset) >= MIN_SHARED_BYTES;
    SharedWindow.Slice slice = isShared ? readOffHeap(tail, fromOffset, toOffset, maxBytes) : null;
    ByteBuffer batches =
        slice == null ? tail.read(fromOffset, toOffset, maxBytes) : slice.batches();
    if (slice != null) {
      fetch.session().isWritePending = true;
      fetch
          .exchange()
          .setWriteListener(() -> {
            fetch.session().isWritePending = false;
            slice.owner().release();
          });
    }
    fetch.session().servedNanos = System.nanoTime();
    budget.addTransfer(fetch.session(), batches.remaining(), MonotonicClock.getMs());
    sendBatches(fetch, view, batches);
  }

  /**
   * An observer behind the window gets a pooled copy, since garbage of this size pauses commits.
   */
  private SharedWindow.Slice readOffHeap(
      LogTail tail, long fromOffset, long toOffset, int maxBytes) {
    SharedWindow.Slice shared = window.read(tail, fromOffset, toOffset, maxBytes);
    if (shared != null) {
      return shared;
    }
    ByteBuf copy =
        ByteBufAllocator.DEFAULT.directBuffer(
            (int) Math.min(maxBytes, tail.getSizeBytes(fromOffset, toOffset)));
    for (long offset = fromOffset; offset < toOffset; ) {
      RecordBatch batch = RecordBatch.wrap(tail.read(offset, toOffset, 0));
      if (copy.isReadable() && batch.sizeBytes() > maxBytes - copy.readableBytes()) {
        break;
      }
      copy.writeBytes(batch.toBuffer());
      offset = batch.endOffset();
    }
    return new SharedWindow.Slice(copy.nioBuffer(), copy);
  }

  private void sendBatches(PendingFetch fetch, QuorumView view, ByteBuffer batches) {
    sendResponse(
        fetch,
        policy.buildResponse(view, fetch.call(), new Records.Memory(batches)),
        view.highWatermark());
  }

  private static void sendReply(PendingFetch fetch, QuorumView view, FetchDecision.Reply reply) {
    // A replica ignores the high watermark beside a divergence or a snapshot id.
    sendResponse(fetch, reply.response(), reply.isValid() ? view.highWatermark() : -1);
  }

  private static void sendResponse(PendingFetch fetch, FetchResponse response, long highWatermark) {
    fetch.session().lastSentHighWatermark = highWatermark;
    fetch.session().answeredMs = MonotonicClock.getMs();
    fetch.exchange().sendResponse(response);
  }
}
