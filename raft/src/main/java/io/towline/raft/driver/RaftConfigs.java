package io.towline.raft.driver;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.NodeSettings;
import io.towline.network.Listeners;
import io.towline.raft.QuorumSettings;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.storage.MetaProperties;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;

/** Derives the consensus core's configuration from a node's properties. */
public final class RaftConfigs {
  private RaftConfigs() {}

  /** Returns the configuration, or throws {@link ConfigException} if the quorum keys conflict. */
  public static RaftConfig create(Config config, MetaProperties identity, Listeners listeners) {
    boolean canVote = config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.CONTROLLER);
    String listenerName = listeners.getOutboundName(NodeSettings.Role.CONTROLLER);
    Map<Integer, InetSocketAddress> voters = config.get(QuorumSettings.VOTERS);
    List<InetSocketAddress> bootstrapServers = config.get(QuorumSettings.BOOTSTRAP_SERVERS);
    if (voters.isEmpty() && bootstrapServers.isEmpty()) {
      throw config.createError(
          QuorumSettings.BOOTSTRAP_SERVERS, "set this key or " + QuorumSettings.VOTERS.name());
    }
    if (!voters.isEmpty() && voters.containsKey(identity.nodeId()) != canVote) {
      throw config.createError(
          QuorumSettings.VOTERS,
          (canVote
                  ? "node.id=%d is a controller but not a voter. Add it or correct node.id."
                  : "node.id=%d is a voter but process.roles lacks controller.")
              .formatted(identity.nodeId()));
    }
    return new RaftConfig(
        identity.clusterId(),
        new ReplicaKey(identity.nodeId(), identity.directoryId()),
        listeners.getAdvertised(NodeSettings.Role.CONTROLLER).stream()
            .map(endpoint ->
                new RaftEndpoint(endpoint.listenerName(), endpoint.host(), endpoint.port()))
            .toList(),
        listenerName,
        new VoterSet(
            voters.entrySet().stream()
                .map(voter ->
                    Voter.createStatic(voter.getKey(), toEndpoint(listenerName, voter.getValue())))
                .toList()),
        bootstrapServers.stream().map(address -> toEndpoint(listenerName, address)).toList(),
        canVote,
        config.get(QuorumSettings.AUTO_JOIN),
        config.get(QuorumSettings.STRICT_STOCK_REPLIES),
        config.get(QuorumSettings.FETCH_MAX_BYTES),
        config.get(QuorumSettings.FETCH_SNAPSHOT_MAX_BYTES),
        // A broker keeps a tail only while it is a relay.
        canVote ? config.get(QuorumSettings.TAIL_BYTES) : 0,
        new RaftConfig.Timeouts(
            config.get(QuorumSettings.ELECTION_TIMEOUT_MS),
            config.get(QuorumSettings.FETCH_TIMEOUT_MS),
            config.get(QuorumSettings.ELECTION_BACKOFF_MAX_MS),
            config.get(QuorumSettings.REQUEST_TIMEOUT_MS),
            config.get(QuorumSettings.RETRY_BACKOFF_MS),
            RaftConfig.Timeouts.DEFAULTS.idleResponseMs(),
            config.get(QuorumSettings.SUSPICION_TIMEOUT_MS),
            config.get(QuorumSettings.DISK_STALL_TIMEOUT_MS),
            config.get(QuorumSettings.SLOW_LEADER_THRESHOLD_MS)));
  }

  private static RaftEndpoint toEndpoint(String listenerName, InetSocketAddress address) {
    return new RaftEndpoint(listenerName, address.getHostString(), address.getPort());
  }
}
