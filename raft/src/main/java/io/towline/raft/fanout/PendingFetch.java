package io.towline.raft.fanout;

import io.towline.network.Exchange;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.raft.core.fetch.FetchCall;

/**
 * An observer's unanswered Fetch.
 *
 * @param deadlineMs the monotonic time at which it must be answered even without records
 */
record PendingFetch(
    Exchange<FetchRequest, FetchResponse> exchange,
    FetchCall call,
    ObserverSession session,
    long deadlineMs) {}
