package io.towline.network.transport;

import io.netty.util.concurrent.ScheduledFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes an accepted connection that does not authenticate in time, or that stays idle. All state
 * belongs to the connection's event loop.
 */
final class ConnectionTimeouts {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionTimeouts.class);

  /** Idleness is sampled this often per timeout, which saves a clock read per request. */
  private static final int IDLE_SAMPLE_COUNT = 4;

  private final ServerConnection connection;
  private final SocketOptions options;
  private int idleSampleCount;
  private @Nullable ScheduledFuture<?> timer;

  ConnectionTimeouts(ServerConnection connection, SocketOptions options) {
    this.connection = connection;
    this.options = options;
  }

  void start() {
    if (connection.getIdentity().isAuthenticated()) {
      scheduleIdleCheck();
    } else {
      timer = connection.schedule(this::checkAuthenticated, options.setupTimeoutMs());
    }
  }

  void recordActivity() {
    idleSampleCount = 0;
  }

  void cancel() {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private void checkAuthenticated() {
    ConnectionIdentity identity = connection.getIdentity();
    if (identity.isAuthenticated()) {
      scheduleIdleCheck();
    } else {
      identity.reject("not authenticated within %d ms".formatted(options.setupTimeoutMs()));
    }
  }

  private void scheduleIdleCheck() {
    if (options.maxIdleMs() >= 0 && connection.isOpen()) {
      timer =
          connection.schedule(
              this::checkIdle, Math.max(1, options.maxIdleMs() / IDLE_SAMPLE_COUNT));
    }
  }

  private void checkIdle() {
    if (!connection.hasUnansweredRequests() && ++idleSampleCount > IDLE_SAMPLE_COUNT) {
      LOG.debug("Closing the idle connection from {}", connection.getCaller().address());
      connection.close();
    } else {
      scheduleIdleCheck();
    }
  }
}
