package io.towline.network.transport.server;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.towline.network.transport.channel.FrameWriter;
import io.towline.network.transport.memory.ConnectionMemory;
import io.towline.protocol.ApiKey;
import io.towline.protocol.WireWriter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/**
 * The unanswered requests of one connection in request order, and its responses until the kernel
 * has taken them. All state belongs to the connection's event loop.
 */
final class ResponseQueue {
  private static final int MAX_PIPELINED_BYTES = 16 << 20;

  private final Channel channel;
  private final FrameWriter output;
  private final ConnectionMemory memory;
  private final ArrayDeque<DirectExchange<?, ?>> unanswered = new ArrayDeque<>(2);
  private long unansweredBytes;
  private long unflushedBytes;
  private boolean needsFlush;
  private boolean discardsOutput;

  ResponseQueue(Channel channel, boolean usesTls, ConnectionMemory memory) {
    this.channel = channel;
    this.memory = memory;
    output = new FrameWriter(channel, usesTls);
  }

  boolean hasUnansweredRequests() {
    return !unanswered.isEmpty();
  }

  boolean hasOneWayRequests() {
    return unanswered.stream().anyMatch(exchange -> OneWayRequests.isOneWay(exchange.request()));
  }

  /** Ends long polls and writes no further response, since a failed write closes the channel. */
  void discardOutput() {
    discardsOutput = true;
    List.copyOf(unanswered).forEach(exchange -> exchange.memory().cancel());
  }

  boolean needsFlush() {
    return needsFlush;
  }

  /** Whether a request of {@code apiId} may be handled while earlier ones of it are unanswered. */
  boolean canPipeline(short apiId, int maxRequestCount) {
    return unanswered.getLast().api().id() == apiId
        && unanswered.size() < maxRequestCount
        && unansweredBytes < MAX_PIPELINED_BYTES
        && !memory.isBacklogged();
  }

  /**
   * Whether a LeaveGroup may be handled while the earlier request is unanswered. A consumer closes
   * its connection before a long rebalance ends, and the group would then wait for its session.
   */
  boolean canPipelineLeave() {
    ApiKey api = unanswered.getLast().api();
    return api == ApiKey.JOIN_GROUP || api == ApiKey.SYNC_GROUP;
  }

  void addRequest(DirectExchange<?, ?> exchange) {
    unanswered.add(exchange);
    unansweredBytes += exchange.getFrameBytes();
  }

  /** Writes a frame that answers no exchange. It is valid only while none is unanswered. */
  void writeFrame(Consumer<WireWriter> content) {
    unflushedBytes += output.writeFrame(content, null, memory);
    needsFlush = true;
  }

  /**
   * Writes the completed responses at the head of {@code unanswered}. One that throws stays first
   * in the queue.
   */
  void writeCompleted() {
    while (!unanswered.isEmpty() && unanswered.getFirst().isComplete()) {
      DirectExchange<?, ?> exchange = unanswered.getFirst();
      if (discardsOutput) {
        exchange.discard();
      }
      long queuedBytes = exchange.writeTo(output);
      if (!channel.isOpen()) {
        return;
      }
      exchange.memory().close(queuedBytes);
      unflushedBytes += queuedBytes;
      unanswered.removeFirst();
      unansweredBytes -= exchange.getFrameBytes();
      needsFlush = true;
    }
  }

  /** Runs {@code listener} once everything queued so far is written, which needs a flush. */
  void addWriteListener(Runnable listener) {
    output.addWriteListener(listener);
    needsFlush = true;
  }

  void flush() {
    if (!needsFlush) {
      return;
    }
    needsFlush = false;
    long flushedBytes = unflushedBytes;
    unflushedBytes = 0;
    channel.flush();
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    if (unsent == null || (unsent.totalPendingWriteBytes() == 0 && unsent.isWritable())) {
      memory.release(flushedBytes);
    } else {
      // A buffer that is partly written is still held whole.
      output.addWriteListener(() -> memory.release(flushedBytes));
      channel.flush();
    }
  }

  /** Drops all responses, and returns the memory of the requests that handlers still hold. */
  List<ConnectionMemory.Reservation> close() {
    memory.release(unflushedBytes);
    unflushedBytes = 0;
    List<DirectExchange<?, ?>> abandoned = List.copyOf(unanswered);
    unanswered.clear();
    for (DirectExchange<?, ?> exchange : abandoned) {
      exchange.recordAbandonment();
      if (exchange.isComplete()) {
        exchange.discard();
      } else {
        exchange.memory().cancel();
      }
    }
    return abandoned.stream().map(DirectExchange::memory).toList();
  }
}
