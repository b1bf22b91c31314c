package io.towline.network.transport.server;

import io.netty.channel.Channel;
import io.towline.network.transport.memory.ConnectionMemory;
import io.towline.network.transport.memory.WritePosition;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reports the progress of a response that exceeds the socket's buffer, so that its connection does
 * not count as stalled. A client's transfer is only spared where possible, since many slow readers
 * could otherwise keep the memory. All state belongs to the connection's event loop.
 */
final class SendProgress {
  /** Below the time without progress after which a connection may be evicted. */
  private static final int SAMPLE_INTERVAL_MS = 40;

  private static final int CLIENT_SAMPLE_INTERVAL_MS = 1000;

  private final ObjLongConsumer<Runnable> scheduler;
  private final Channel channel;
  private final ConnectionMemory memory;

  /** The last sample. It is null while no further one is scheduled. */
  private @Nullable WritePosition position;

  private boolean isClusterTraffic;

  /** {@code scheduler} runs a task on the channel's event loop after a delay in milliseconds. */
  SendProgress(Channel channel, ConnectionMemory memory, ObjLongConsumer<Runnable> scheduler) {
    this.scheduler = scheduler;
    this.channel = channel;
    this.memory = memory;
  }

  /** Samples the output until it is sent. Call it after each flush. */
  void startSampling(boolean isClusterTraffic) {
    this.isClusterTraffic = isClusterTraffic;
    if (position == null) {
      takeSample();
    }
  }

  private void takeSample() {
    WritePosition previous = position;
    position = WritePosition.findPosition(channel);
    if (position != null) {
      if (!position.equals(previous)) {
        if (!isClusterTraffic) {
          memory.recordClientTransfer();
        } else if (previous != null) {
          memory.recordSentBytes();
        }
      }
      scheduler.accept(
          this::takeSample, isClusterTraffic ? SAMPLE_INTERVAL_MS : CLIENT_SAMPLE_INTERVAL_MS);
    }
  }
}
