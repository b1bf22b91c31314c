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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;

/** One image as the clients of one listener see it. */
record ClusterView(MetadataImage image, String listenerName) {
  /** The value of an {@code authorizedOperations} field that was not requested. */
  static final int OPERATIONS_OMITTED = Integer.MIN_VALUE;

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
    Broker leader = partition.hasLeader() ? image.getBroker(partition.leader()) : null;
    return leader == null || leader.getEndpoint(listenerName) == null
        ? Partition.NO_LEADER
        : leader.id();
  }

  int[] getOfflineReplicas(Partition partition) {
    int[] offline = EmptyArrays.INTS;
    for (int index = 0; index < partition.replicas().length; index++) {
      int brokerId = partition.replicas()[index];
      Broker broker = image.getBroker(brokerId);
      if (broker == null
          || !isLive(broker)
          || !broker.isDirectoryOnline(partition.directories().get(index))) {
        offline = Arrays.copyOf(offline, offline.length + 1);
        offline[offline.length - 1] = brokerId;
      }
    }
    return offline;
  }

  boolean isLive(int brokerId) {
    Broker broker = image.getBroker(brokerId);
    return broker != null && isLive(broker);
  }

  private boolean isLive(Broker broker) {
    return !broker.isFenced() && broker.getEndpoint(listenerName) != null;
  }
}
