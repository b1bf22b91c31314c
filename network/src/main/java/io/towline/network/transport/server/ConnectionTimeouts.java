package io.towline.network.transport.server;

import io.netty.util.concurrent.ScheduledFuture;
import io.towline.network.transport.channel.SocketOptions;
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

  /** A whole login, with TLS and SASL, may take this many step timeouts. */
  private static final int MAX_LOGIN_STEP_COUNT = 16;

  private final ServerConnection connection;
  private final SocketOptions options;
  private int idleSampleCount;
  private int loginSampleCount;
  private @Nullable ScheduledFuture<?> timer;

  ConnectionTimeouts(ServerConnection connection, SocketOptions options) {
    this.connection = connection;
    this.options = options;
  }

  void start() {
    scheduleCheck();
  }

  void recordActivity() {
    idleSampleCount = 0;
  }

  void cancel() {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private void scheduleCheck() {
    boolean isAuthenticated = connection.getIdentity().isAuthenticated();
    long timeoutMs = isAuthenticated ? options.maxIdleMs() : options.loginStepTimeoutMs();
    if (timeoutMs >= 0 && connection.isChannelOpen()) {
      timer =
          connection.schedule(
              isAuthenticated ? this::checkIdle : this::checkLogin,
              Math.max(1, timeoutMs / IDLE_SAMPLE_COUNT));
    }
  }

  private void checkLogin() {
    ConnectionIdentity identity = connection.getIdentity();
    if (!identity.isAuthenticated()
        && (++idleSampleCount > IDLE_SAMPLE_COUNT
            || ++loginSampleCount > MAX_LOGIN_STEP_COUNT * IDLE_SAMPLE_COUNT)) {
      identity.reject(
          "not authenticated within %d ms per step".formatted(options.loginStepTimeoutMs()));
    } else {
      scheduleCheck();
    }
  }

  private void checkIdle() {
    if (!connection.hasUnansweredRequests() && ++idleSampleCount > IDLE_SAMPLE_COUNT) {
      LOG.debug("Closing the idle connection from {}", connection.getCaller().address());
      connection.close();
    } else {
      scheduleCheck();
    }
  }
}
