package io.towline.broker.admin;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.TopicNames;
import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.protocol.EmptyArrays;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.metadata.RegisteredEndpoint;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** One image as the clients of one listener see it, for one response. Not thread-safe. */
final class ClusterView {
  /** The value of an {@code authorizedOperations} field that was not requested. */
  static final int OPERATIONS_OMITTED = Integer.MIN_VALUE;

  private final MetadataImage image;
  private final String listenerName;

  /** Caches {@link #findListeningBroker}, which a large response calls for every replica. */
  private final Int2ObjectOpenHashMap<Broker> listeningBrokers = new Int2ObjectOpenHashMap<>();

  ClusterView(MetadataImage image, String listenerName) {
    this.image = image;
    this.listenerName = listenerName;
  }

  MetadataImage getImage() {
    return image;
  }

  static ErrorCode getMissingTopicError(String topicName) {
    return TopicNames.isValid(topicName)
        ? ErrorCode.UNKNOWN_TOPIC_OR_PARTITION
        : ErrorCode.INVALID_TOPIC_EXCEPTION;
  }

  static int getClusterOperations(Caller caller, boolean isRequested) {
    if (!isRequested) {
      return OPERATIONS_OMITTED;
    }
    return caller.authorizeCluster(AclOperation.DESCRIBE)
        ? caller.getAuthorizedOperations(ResourceType.CLUSTER, Authorizer.CLUSTER_NAME)
        : 0;
  }

  /** Lists the brokers that have this listener. */
  <T> List<T> listBrokers(
      boolean includesFenced, BiFunction<Broker, RegisteredEndpoint, T> describer) {
    var descriptions = new ArrayList<T>();
    for (Broker broker : image.cluster().brokers()) {
      RegisteredEndpoint endpoint = broker.getEndpoint(listenerName);
      if (endpoint != null && (includesFenced || !broker.isFenced())) {
        descriptions.add(describer.apply(broker, endpoint));
      }
    }
    return descriptions;
  }

  /**
   * Returns the broker to which a client should send admin requests, or -1. It is the local one if
   * possible: that spreads the load as the clients' own choices do, and a client that then asks the
   * same broker sees its changes.
   */
  int selectAdminBroker(int localId) {
    Broker local = image.getBroker(localId);
    if (local != null && local.isActive() && isLive(localId)) {
      return localId;
    }
    List<Integer> liveIds = listBrokers(false, (broker, _) -> broker.id());
    return liveIds.isEmpty()
        ? -1
        : liveIds.get(ThreadLocalRandom.current().nextInt(liveIds.size()));
  }

  /** Returns the leader if it has this listener, or -1. */
  int getLeaderId(Partition partition) {
    return partition.hasLeader() && findListeningBroker(partition.leader()) != null
        ? partition.leader()
        : Partition.NO_LEADER;
  }

  int[] getOfflineReplicas(Partition partition) {
    int[] offline = EmptyArrays.INTS;
    for (int index = 0; index < partition.replicas().length; index++) {
      int brokerId = partition.replicas()[index];
      Broker broker = findListeningBroker(brokerId);
      if (broker == null
          || broker.isFenced()
          || !broker.isDirectoryOnline(partition.directories().get(index))) {
        offline = Arrays.copyOf(offline, offline.length + 1);
        offline[offline.length - 1] = brokerId;
      }
    }
    return offline;
  }

  boolean isLive(int brokerId) {
    Broker broker = findListeningBroker(brokerId);
    return broker != null && !broker.isFenced();
  }

  /** Returns the registration of {@code brokerId} if it has this listener. */
  private @Nullable Broker findListeningBroker(int brokerId) {
    Broker cached = listeningBrokers.get(brokerId);
    if (cached != null) {
      return cached;
    }
    Broker broker = image.getBroker(brokerId);
    if (broker == null || broker.getEndpoint(listenerName) == null) {
      return null;
    }
    listeningBrokers.put(brokerId, broker);
    return broker;
  }
}
