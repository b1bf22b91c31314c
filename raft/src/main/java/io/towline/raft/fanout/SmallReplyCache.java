package io.towline.raft.fanout;

import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.raft.core.fetch.FetchCall;
import io.towline.raft.core.fetch.FetchPolicy;
import io.towline.raft.core.model.QuorumView;
import org.jspecify.annotations.Nullable;

/**
 * The latest reply with records from the heap. After a small commit nearly all observers need the
 * same one, and sharing it makes garbage collections rarer. Thread-safe.
 */
final class SmallReplyCache {
  private record Entry(QuorumView view, FetchCall call, long toOffset, FetchResponse response) {}

  private final FetchPolicy policy;
  private volatile @Nullable Entry latest;

  SmallReplyCache(FetchPolicy policy) {
    this.policy = policy;
  }

  /** Returns the reply to {@code call} with the batches of the tail up to {@code toOffset}. */
  @SuppressWarnings("ReferenceEquality") // Comparing two views costs more than a new reply.
  FetchResponse getResponse(QuorumView view, FetchCall call, long toOffset) {
    Entry entry = latest;
    if (entry != null
        && entry.view == view
        && entry.toOffset == toOffset
        && entry.call.fetchOffset() == call.fetchOffset()
        && entry.call.maxBytes() == call.maxBytes()
        && entry.call.version() == call.version()
        && entry.call.listenerName().equals(call.listenerName())) {
      return entry.response;
    }
    var batches =
        new Records.Memory(
            view.log().tail().read(call.fetchOffset(), toOffset, policy.getReadBytes(call)));
    FetchResponse response = policy.buildResponse(view, call, batches);
    latest = new Entry(view, call, toOffset, response);
    return response;
  }

  /** Releases the view, which retains its log tail. */
  void clear() {
    latest = null;
  }
}
