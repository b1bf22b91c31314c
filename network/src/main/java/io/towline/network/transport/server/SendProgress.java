package io.towline.network.transport.server;

import io.netty.channel.Channel;
import io.towline.network.transport.memory.ConnectionMemory;
import io.towline.network.transport.memory.WritePosition;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reports the progress of a response to another node that exceeds the socket's buffer, so that its
 * connection does not count as stalled. A client gets no such credit, since many slow readers could
 * otherwise keep the memory. All state belongs to the connection's event loop.
 */
final class SendProgress {
  /** Below the time without progress after which a connection may be evicted. */
  private static final int SAMPLE_INTERVAL_MS = 40;

  private final ObjLongConsumer<Runnable> scheduler;
  private final Channel channel;
  private final ConnectionMemory memory;

  /** The last sample. It is null while no further one is scheduled. */
  private @Nullable WritePosition position;

  /** {@code scheduler} runs a task on the channel's event loop after a delay in milliseconds. */
  SendProgress(Channel channel, ConnectionMemory memory, ObjLongConsumer<Runnable> scheduler) {
    this.scheduler = scheduler;
    this.channel = channel;
    this.memory = memory;
  }

  /** Samples the output until it is sent. Call it after each flush. */
  void startSampling() {
    if (position == null) {
      takeSample();
    }
  }

  private void takeSample() {
    WritePosition previous = position;
    position = WritePosition.findPosition(channel);
    if (position != null) {
      if (previous != null && !position.equals(previous)) {
        memory.recordSentBytes();
      }
      scheduler.accept(this::takeSample, SAMPLE_INTERVAL_MS);
    }
  }
}
