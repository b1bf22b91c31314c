package io.towline.network.transport.server;

import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an accepted connection on the event loop that fits its traffic: a shared one for a client's
 * small requests, a bulk one for its large requests, and a cluster one for another node. A TLS
 * handshake has its own. All state belongs to the connection's current event loop.
 */
final class LoopAssignment {
  /** A connection leaves its bulk loop after this many requests without bulk work. */
  private static final int RETURN_REQUEST_COUNT = 8;

  /**
   * What the kernel takes of a client's large response beyond the bytes in flight. It would
   * otherwise copy and hold megabytes for a client that does not read, outside any budget.
   */
  private static final int MAX_UNSENT_KERNEL_BYTES = 256 << 10;

  private final ServerConnection connection;
  private final EpollSocketChannel channel;
  private final Traffic traffic;

  private EventLoop sharedLoop;
  private @Nullable EventLoop nextLoop;

  /** Not null during a move. */
  private @Nullable List<Runnable> arrivalTasks;

  private boolean isClusterTraffic;
  private int smallRequestCount;

  LoopAssignment(ServerConnection connection, EpollSocketChannel channel, Traffic traffic) {
    this.connection = connection;
    this.channel = channel;
    this.traffic = traffic;
    sharedLoop = channel.eventLoop();
  }

  boolean isClusterTraffic() {
    return isClusterTraffic;
  }

  /** Whether the channel may be between two event loops, where nothing may be written to it. */
  boolean isMoving() {
    return arrivalTasks != null;
  }

  boolean hasPendingMove() {
    return nextLoop != null;
  }

  /** Moves a TLS connection to a shared event loop, before its first request. */
  void leaveHandshakeLoop() {
    // A renegotiation also completes a handshake.
    if (traffic.handshakeLoops().equals(sharedLoop.parent())) {
      sharedLoop = traffic.sharedLoops().next();
      requestMove(sharedLoop);
      startPendingMove();
    }
  }

  void setClusterTraffic(boolean value) {
    isClusterTraffic = value;
    requestMove(value ? traffic.clusterLoops().next() : sharedLoop);
  }

  /** Selects the event loop for {@link #startPendingMove}. */
  void requestMove(EventLoop target) {
    nextLoop = target.equals(channel.eventLoop()) ? null : target;
  }

  /** Call it when the connection has no unanswered request. */
  void startPendingMove() {
    if (nextLoop != null && !isMoving()) {
      EventLoop target = nextLoop;
      nextLoop = null;
      startMove(target, new ArrayList<>(0));
    }
  }

  void recordRequest() {
    if (isOnBulkLoop() && ++smallRequestCount > RETURN_REQUEST_COUNT) {
      requestMove(sharedLoop);
    }
  }

  /** Returns whether bulk work may run on the current event loop, and if so keeps it there. */
  boolean tryStartBulkWork() {
    smallRequestCount = 0;
    return isClusterTraffic || isOnBulkLoop();
  }

  /** Runs {@code task} where bulk work may run, or once the connection has closed. */
  void runBulkTask(Runnable task) {
    if (!channel.eventLoop().inEventLoop()) {
      connection.execute(() -> runBulkTask(task));
    } else if (arrivalTasks != null) {
      arrivalTasks.add(() -> runBulkTask(task));
    } else if (tryStartBulkWork() || !channel.isOpen()) {
      task.run();
    } else {
      channel.config().setTcpNotSentLowAt(MAX_UNSENT_KERNEL_BYTES);
      startMove(traffic.bulkLoops().next(), new ArrayList<>(List.of(task)));
    }
  }

  private boolean isOnBulkLoop() {
    return traffic.bulkLoops().equals(channel.eventLoop().parent());
  }

  private void startMove(EventLoop target, List<Runnable> tasks) {
    arrivalTasks = tasks;
    Runnable arrival =
        () -> {
          arrivalTasks = null;
          tasks.forEach(Runnable::run);
          connection.continueAfterMove();
        };
    // Interest in writability does not survive the move, so the output drains first.
    connection.runWhenWritten(() -> connection.execute(() -> register(target, arrival)));
  }

  private void register(EventLoop target, Runnable arrival) {
    if (channel.isOpen()) {
      channel
          .deregister()
          .addListener(_ -> target.register(channel).addListener(_ -> connection.execute(arrival)));
    } else {
      arrival.run();
    }
  }
}
