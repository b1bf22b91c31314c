package io.towline.network.transport.server;

import io.towline.config.NodeSettings.Role;
import io.towline.network.Caller;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.OffsetForLeaderEpochRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest;
import java.util.EnumSet;
import java.util.Set;

/**
 * Tells the requests of the quorum, of heartbeats, of replication and of transaction coordination
 * from those of clients.
 */
final class ClusterRequests {
  private static final Set<ApiKey> CLUSTER_APIS =
      EnumSet.of(
          ApiKey.FETCH,
          ApiKey.LIST_OFFSETS,
          ApiKey.OFFSET_FOR_LEADER_EPOCH,
          ApiKey.FETCH_SNAPSHOT,
          ApiKey.VOTE,
          ApiKey.BEGIN_QUORUM_EPOCH,
          ApiKey.END_QUORUM_EPOCH,
          ApiKey.UPDATE_RAFT_VOTER,
          ApiKey.BROKER_REGISTRATION,
          ApiKey.BROKER_HEARTBEAT,
          ApiKey.CONTROLLER_REGISTRATION,
          ApiKey.ALTER_PARTITION,
          ApiKey.ADD_PARTITIONS_TO_TXN,
          ApiKey.WRITE_TXN_MARKERS,
          ApiKey.READ_SHARE_GROUP_STATE,
          ApiKey.WRITE_SHARE_GROUP_STATE,
          ApiKey.ASSIGN_REPLICAS_TO_DIRS,
          ApiKey.ALLOCATE_PRODUCER_IDS);

  private ClusterRequests() {}

  /** Whether a request of {@code api}, which is not decoded yet, can be cluster traffic. */
  static boolean isClusterApi(ApiKey api) {
    return CLUSTER_APIS.contains(api);
  }

  /** Whether {@code request}, which is of a cluster API, comes from another node. */
  static boolean isFromNode(Request<?> request, ListenerContext listener, Caller caller) {
    boolean hasNodeId =
        switch (request) {
          case FetchRequest fetch -> fetch.getSenderId() >= 0;
          case ListOffsetsRequest lookup -> lookup.replicaId() >= 0;
          case OffsetForLeaderEpochRequest lookup -> lookup.replicaId() >= 0;
          case AddPartitionsToTxnRequest addition -> !addition.transactions().isEmpty();
          default -> true;
        };
    return (listener.role() == Role.CONTROLLER || (hasNodeId && listener.isForPeers()))
        && caller.isAllowedOnCluster(AclOperation.CLUSTER_ACTION);
  }
}
