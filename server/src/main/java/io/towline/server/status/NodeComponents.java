package io.towline.server.status;

import io.towline.broker.BrokerServer;
import io.towline.broker.lifecycle.BrokerLifecycle;
import io.towline.controller.ControllerServer;
import io.towline.metadata.Broker;
import io.towline.network.Network;
import io.towline.node.follower.MetadataPublisher;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.raft.RaftNode;
import io.towline.raft.RaftStatus;
import io.towline.storage.MetaProperties;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The running parts of a process, as monitoring reads them. */
public record NodeComponents(
    MetaProperties identity,
    Network network,
    RaftNode raft,
    MetadataPublisher publisher,
    @Nullable ControllerServer controller,
    @Nullable BrokerServer broker) {
  private static final int DESCRIBE_TIMEOUT_S = 3;

  /** Returns why the node is not ready, or nothing if it is in the cluster and caught up. */
  public Optional<String> findUnreadyReason() {
    RaftStatus quorum = raft.getStatus();
    if (controller != null) {
      if (quorum.recoveryReason() != null) {
        return Optional.of("recovering: " + quorum.recoveryReason());
      }
      if (quorum.leaderId() < 0) {
        return Optional.of("no leader is known in epoch " + quorum.epoch());
      }
      if (!quorum.voters().containsKey(identity.nodeId()) || quorum.state().equals("observer")) {
        return Optional.of("not in the voter set");
      }
      if (!quorum.isCaughtUp() || !publisher.getLatestUpdate().isCaughtUp()) {
        return Optional.of("behind or disconnected from leader " + quorum.leaderId());
      }
    }
    // A broker serves its partitions through elections, so the quorum's state does not count.
    if (broker != null) {
      if (broker.getState() != BrokerLifecycle.State.RUNNING) {
        return Optional.of("the broker's state is " + broker.getState());
      }
      Broker registration = publisher.getImage().getBroker(identity.nodeId());
      if (registration == null || !registration.isActive()) {
        return Optional.of("the broker is fenced");
      }
    }
    return Optional.empty();
  }

  /**
   * Returns every replica's progress if this node leads. Waits for the Raft thread, and throws if
   * that is stuck.
   */
  public Optional<DescribeQuorumResponse.Partition> describeQuorum() {
    return Optional.of(raft.describeQuorum().orTimeout(DESCRIBE_TIMEOUT_S, TimeUnit.SECONDS).join())
        .filter(partition -> partition.errorCode() == ErrorCode.NONE.code());
  }
}
