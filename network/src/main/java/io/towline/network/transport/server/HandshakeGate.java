package io.towline.network.transport.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.towline.network.MemoryLimitException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Withholds a connection's first bytes from its {@link SslHandler} until the {@link HandshakeQueue}
 * has a permit, and closes the connection if its client stalls while others wait for one. A client
 * that sends nothing takes no permit.
 */
final class HandshakeGate extends ByteToMessageDecoder {
  /** The JDK's limit for a ClientHello, after which a client awaits the server. */
  private static final int MAX_WAITING_BYTES = 32 << 10;

  /** Slow clients in a burst need seconds, and would keep the queue full with their retries. */
  private static final int STALL_CHECK_INTERVAL_MS = 5000;

  private final HandshakeQueue queue;
  private final ServerConnection connection;
  private final Future<?> handshake;
  private final TaskCounter tasks;
  private boolean hasRequestedPermit;
  private @Nullable Future<?> stallTimer;

  /** Runs the tasks of one TLS engine. Time in which one is pending is no stall of the client. */
  static final class TaskCounter implements Executor {
    private final Executor executor;
    private final AtomicInteger submittedCount = new AtomicInteger();
    private final AtomicInteger completedCount = new AtomicInteger();

    TaskCounter(Executor executor) {
      this.executor = executor;
    }

    @Override
    public void execute(Runnable task) {
      submittedCount.incrementAndGet();
      executor.execute(() -> {
        try {
          task.run();
        } finally {
          completedCount.incrementAndGet();
        }
      });
    }
  }

  HandshakeGate(
      HandshakeQueue queue, ServerConnection connection, Future<?> handshake, TaskCounter tasks) {
    this.queue = queue;
    this.connection = connection;
    this.handshake = handshake;
    this.tasks = tasks;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> output) {
    if (!hasRequestedPermit) {
      hasRequestedPermit = true;
      Runnable start = () -> connection.execute(() -> startHandshake(context));
      boolean hasPermit = queue.acquire(start);
      // Closing the connection fails the handshake.
      handshake.addListener(_ -> {
        queue.release(start);
        if (stallTimer != null) {
          stallTimer.cancel(false);
        }
      });
      if (hasPermit) {
        startHandshake(context);
      }
    } else if (bytes.readableBytes() > MAX_WAITING_BYTES) {
      connection.fail(
          new MemoryLimitException(
              "it sent over %d bytes before its TLS handshake".formatted(MAX_WAITING_BYTES)));
    }
  }

  private void startHandshake(ChannelHandlerContext context) {
    if (connection.isChannelOpen()) {
      scheduleStallCheck();
      // The removal passes the withheld bytes on.
      context.pipeline().remove(this);
    }
  }

  private void scheduleStallCheck() {
    int completedCount = tasks.completedCount.get();
    if (!handshake.isDone()) {
      stallTimer = connection.schedule(() -> checkStall(completedCount), STALL_CHECK_INTERVAL_MS);
    }
  }

  private void checkStall(int previousCompletedCount) {
    if (tasks.submittedCount.get() == previousCompletedCount && queue.hasWaitingHandshakes()) {
      connection.fail(new MemoryLimitException("its TLS handshake stalls while others wait"));
    } else {
      scheduleStallCheck();
    }
  }
}
