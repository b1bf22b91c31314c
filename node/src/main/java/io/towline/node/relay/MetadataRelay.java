package io.towline.node.relay;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.Broker;
import io.towline.metadata.Cluster;
import io.towline.network.Exchange;
import io.towline.node.PeerCapabilities;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.extension.FetchKind;
import io.towline.protocol.extension.PeerVersion;
import io.towline.protocol.extension.RelayLevel;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.protocol.metadata.RegisteredEndpoint;
import io.towline.raft.FetchSources;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.RelayedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A broker's role in the relay tree for the metadata log: it tells the Raft node where to fetch,
 * and admits the requests of other brokers while this one is a relay.
 */
public final class MetadataRelay implements MetadataListener {
  private final int brokerId;
  private final DeliveryMode mode;
  private final RelayLevel level;
  private final String listenerName;
  private final RelayedLog log;
  private RelayTopology topology = RelayTopology.EMPTY;
  private @Nullable Cluster lastCluster;
  private FetchSources sources = FetchSources.NONE;

  /** Null unless this broker is a relay. A relay fetches only from voters, so no cycle can form. */
  private volatile @Nullable Cluster servedCluster;

  /**
   * Creates the relay of one broker.
   *
   * @param level what this process registers, which the image may not show yet
   * @param listenerName the inter-broker listener
   */
  public MetadataRelay(Config config, RelayLevel level, String listenerName, RelayedLog log) {
    brokerId = config.get(NodeSettings.NODE_ID);
    mode = config.get(RelaySettings.DELIVERY);
    this.level = level;
    this.listenerName = listenerName;
    this.log = log;
    if (mode != DeliveryMode.DIRECT) {
      setSources(FetchSources.createProvisional(getVoterRank()));
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Images share the instance until a registration changes.
  public void handleUpdate(MetadataUpdate update) {
    Cluster cluster = update.image().cluster();
    if (cluster != lastCluster) {
      lastCluster = cluster;
      topology = level == RelayLevel.NONE ? topology : topology.update(cluster);
      servedCluster = topology.isRelay(brokerId) ? cluster : null;
      setSources(mode.usesRelays(cluster) ? chooseSources(cluster) : FetchSources.NONE);
    }
  }

  /** Answers a Fetch whose {@link FetchKind} is not REPLICA. */
  public void handleFetch(Exchange<FetchRequest, FetchResponse> exchange) {
    ErrorCode error = checkFetch(exchange);
    if (error == ErrorCode.NONE) {
      log.handleRelayFetch(exchange);
    } else {
      exchange.sendResponse(new FetchResponse(0, error.code(), 0, List.of(), List.of()));
    }
  }

  /**
   * Without an authorizer every client has CLUSTER_ACTION, and clients often share the inter-broker
   * listener. So the sender must also know its registration's incarnation id, which is in the log.
   */
  private ErrorCode checkFetch(Exchange<FetchRequest, FetchResponse> exchange) {
    if (!exchange.listenerName().equals(listenerName)
        || !exchange.caller().authorizeCluster(AclOperation.CLUSTER_ACTION)) {
      return ErrorCode.CLUSTER_AUTHORIZATION_FAILED;
    }
    Cluster cluster = servedCluster;
    if (cluster == null) {
      return ErrorCode.NOT_LEADER_OR_FOLLOWER;
    }
    FetchRequest request = exchange.request();
    Broker sender = cluster.brokers().get(request.getSenderId());
    List<FetchRequest.Partition> partitions = request.topics().getFirst().partitions();
    return sender != null
            && partitions.size() == 1
            && sender.incarnationId().equals(partitions.getFirst().replicaDirectoryId())
        ? ErrorCode.NONE
        : ErrorCode.BROKER_ID_NOT_REGISTERED;
  }

  private void setSources(FetchSources latest) {
    if (!latest.equals(sources)) {
      sources = latest;
      log.setFetchSources(latest);
    }
  }

  private long getVoterRank() {
    return RelayTopology.computeScore(brokerId, -1);
  }

  private FetchSources chooseSources(Cluster cluster) {
    boolean isRelay = topology.isRelay(brokerId);
    var relays = new ArrayList<FetchSources.Relay>();
    for (Broker relay : isRelay ? List.<Broker>of() : topology.listRelays(brokerId)) {
      RegisteredEndpoint endpoint = relay.getEndpoint(listenerName);
      if (endpoint != null) {
        relays.add(
            new FetchSources.Relay(
                relay.id(), new RaftEndpoint(listenerName, endpoint.host(), endpoint.port())));
      }
    }
    Set<Integer> voterIds =
        cluster
            .controllers()
            .streamValues()
            .map(RegisterControllerRecord::controllerId)
            .filter(id ->
                PeerCapabilities.getControllerVersion(cluster, id)
                    .isAtLeast(PeerVersion.RELEASE_0_4))
            .collect(Collectors.toUnmodifiableSet());
    Broker local = cluster.brokers().get(brokerId);
    return new FetchSources(
        List.copyOf(relays),
        voterIds,
        getVoterRank(),
        local == null ? Uuid.ZERO : local.incarnationId(),
        isRelay);
  }
}
