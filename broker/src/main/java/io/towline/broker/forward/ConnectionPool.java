package io.towline.broker.forward;

import io.towline.network.RequestSender;
import io.towline.node.QuorumLink;
import io.towline.protocol.extension.EpochFence;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Connections to one leader in one epoch, each with one request at a time. A controller handles a
 * connection's requests in order, so a shared one would put small changes behind bulk ones.
 * Confined to the link's thread.
 */
final class ConnectionPool {
  /** The limit for small requests, and separately for all others. */
  static final int MAX_CONNECTIONS_PER_CLASS = 16;

  /** A connection that one request uses until {@link #release}. */
  record Lease(RequestSender sender, QuorumLink.Leader leader, boolean isSmall) {}

  private final QuorumLink link;
  private final int brokerId;
  private final ArrayDeque<RequestSender> idleSenders = new ArrayDeque<>();
  private QuorumLink.@Nullable Leader currentLeader;
  private int smallCount;
  private int bulkCount;

  ConnectionPool(QuorumLink link, int brokerId) {
    this.link = link;
    this.brokerId = brokerId;
  }

  /**
   * Returns a connection to {@code leader}, or null if all of the class of {@code cost} are in use.
   */
  @Nullable Lease tryAcquire(QuorumLink.Leader leader, RequestCost cost) {
    if (!leader.equals(currentLeader)) {
      reset();
      currentLeader = leader;
    }
    boolean isSmall = cost == RequestCost.SMALL;
    if ((isSmall ? smallCount : bulkCount) >= MAX_CONNECTIONS_PER_CLASS) {
      return null;
    }
    addLeases(isSmall, 1);
    RequestSender sender =
        idleSenders.isEmpty()
            ? link.connect(
                leader.address(), EpochFence.formatOrderedClientId(brokerId, leader.epoch()))
            : idleSenders.pop();
    return new Lease(sender, leader, isSmall);
  }

  /**
   * Ends {@code lease}. Unless {@code isIdle}, its request is still in flight, and the connection
   * closes.
   */
  void release(Lease lease, boolean isIdle) {
    boolean isCurrent = lease.leader().equals(currentLeader);
    if (isCurrent) {
      addLeases(lease.isSmall(), -1);
    }
    if (isCurrent && isIdle) {
      idleSenders.push(lease.sender());
    } else {
      lease.sender().close();
    }
  }

  /** Closes the idle connections. The leased ones close on their release, and no longer count. */
  void reset() {
    idleSenders.forEach(RequestSender::close);
    idleSenders.clear();
    currentLeader = null;
    smallCount = 0;
    bulkCount = 0;
  }

  private void addLeases(boolean isSmall, int count) {
    if (isSmall) {
      smallCount += count;
    } else {
      bulkCount += count;
    }
  }
}
