package io.towline.systemtests.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.resource.MemoryOwner;
import io.towline.protocol.Api;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.client.DescribeTopicPartitionsRequest;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponse;
import io.towline.protocol.message.data.DescribeLogDirsRequest;
import io.towline.protocol.message.data.DescribeProducersRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.group.ConsumerGroupDescribeRequest;
import io.towline.protocol.message.group.DescribeGroupsRequest;
import io.towline.protocol.message.group.ListGroupsRequest;
import io.towline.protocol.message.group.OffsetFetchRequest;
import io.towline.protocol.message.group.OffsetFetchResponse;
import io.towline.protocol.message.share.AcknowledgedTopic;
import io.towline.protocol.message.share.DescribeShareGroupOffsetsRequest;
import io.towline.protocol.message.share.ShareFetchRequestBuilder;
import io.towline.protocol.message.share.ShareGroupDescribeRequest;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.protocol.message.topic.ListPartitionReassignmentsRequest;
import io.towline.protocol.message.transaction.DescribeTransactionsRequest;
import io.towline.protocol.message.transaction.ListTransactionsRequest;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import io.towline.testkit.overload.HeavyRequests;
import io.towline.testkit.overload.StalledClients;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends every API of a broker on many connections at once, against the largest state that the
 * cluster admits. {@link EveryApiOverloadTest} sends the largest requests instead.
 */
class FullStateOverloadTest {
  private static final int CONNECTION_COUNT = 400;
  private static final int SMALL_REQUEST_CONNECTION_COUNT = 20;

  /**
   * The APIs whose request can name no large part of a {@link FullState}. Any other one needs a row
   * in {@link #createRequests}.
   */
  private static final Set<ApiKey> SMALL_APIS =
      EnumSet.of(
          ApiKey.PRODUCE,
          ApiKey.LIST_OFFSETS,
          ApiKey.OFFSET_COMMIT,
          ApiKey.FIND_COORDINATOR,
          ApiKey.JOIN_GROUP,
          ApiKey.HEARTBEAT,
          ApiKey.LEAVE_GROUP,
          ApiKey.SYNC_GROUP,
          ApiKey.SASL_HANDSHAKE,
          ApiKey.API_VERSIONS,
          ApiKey.CREATE_TOPICS,
          ApiKey.DELETE_TOPICS,
          ApiKey.DELETE_RECORDS,
          ApiKey.INIT_PRODUCER_ID,
          ApiKey.OFFSET_FOR_LEADER_EPOCH,
          ApiKey.ADD_PARTITIONS_TO_TXN,
          ApiKey.ADD_OFFSETS_TO_TXN,
          ApiKey.END_TXN,
          ApiKey.WRITE_TXN_MARKERS,
          ApiKey.TXN_OFFSET_COMMIT,
          ApiKey.DESCRIBE_ACLS,
          ApiKey.CREATE_ACLS,
          ApiKey.DELETE_ACLS,
          ApiKey.DESCRIBE_CONFIGS,
          ApiKey.ALTER_CONFIGS,
          ApiKey.ALTER_REPLICA_LOG_DIRS,
          ApiKey.SASL_AUTHENTICATE,
          ApiKey.CREATE_PARTITIONS,
          ApiKey.CREATE_DELEGATION_TOKEN,
          ApiKey.RENEW_DELEGATION_TOKEN,
          ApiKey.EXPIRE_DELEGATION_TOKEN,
          ApiKey.DESCRIBE_DELEGATION_TOKEN,
          ApiKey.DELETE_GROUPS,
          ApiKey.INCREMENTAL_ALTER_CONFIGS,
          ApiKey.ALTER_PARTITION_REASSIGNMENTS,
          ApiKey.OFFSET_DELETE,
          ApiKey.DESCRIBE_CLIENT_QUOTAS,
          ApiKey.ALTER_CLIENT_QUOTAS,
          ApiKey.DESCRIBE_USER_SCRAM_CREDENTIALS,
          ApiKey.ALTER_USER_SCRAM_CREDENTIALS,
          ApiKey.VOTE,
          ApiKey.BEGIN_QUORUM_EPOCH,
          ApiKey.END_QUORUM_EPOCH,
          ApiKey.DESCRIBE_QUORUM,
          ApiKey.ALTER_PARTITION,
          ApiKey.UPDATE_FEATURES,
          ApiKey.ENVELOPE,
          ApiKey.FETCH_SNAPSHOT,
          ApiKey.DESCRIBE_CLUSTER,
          ApiKey.BROKER_REGISTRATION,
          ApiKey.BROKER_HEARTBEAT,
          ApiKey.UNREGISTER_BROKER,
          ApiKey.ALLOCATE_PRODUCER_IDS,
          ApiKey.CONSUMER_GROUP_HEARTBEAT,
          ApiKey.CONTROLLER_REGISTRATION,
          ApiKey.ASSIGN_REPLICAS_TO_DIRS,
          ApiKey.LIST_CONFIG_RESOURCES,
          ApiKey.SHARE_GROUP_HEARTBEAT,
          ApiKey.SHARE_ACKNOWLEDGE,
          ApiKey.ADD_RAFT_VOTER,
          ApiKey.REMOVE_RAFT_VOTER,
          ApiKey.UPDATE_RAFT_VOTER,
          ApiKey.INITIALIZE_SHARE_GROUP_STATE,
          ApiKey.READ_SHARE_GROUP_STATE,
          ApiKey.WRITE_SHARE_GROUP_STATE,
          ApiKey.DELETE_SHARE_GROUP_STATE,
          ApiKey.READ_SHARE_GROUP_STATE_SUMMARY,
          ApiKey.STREAMS_GROUP_HEARTBEAT,
          ApiKey.STREAMS_GROUP_DESCRIBE,
          ApiKey.ALTER_SHARE_GROUP_OFFSETS,
          ApiKey.DELETE_SHARE_GROUP_OFFSETS,
          ApiKey.STREAMS_GROUP_TOPOLOGY_DESCRIPTION_UPDATE,
          ApiKey.UNREGISTER_CONTROLLER);

  @Test
  void survivesConcurrentRequestsOfEveryApiAndReleasesTheirMemory(@TempDir Path directory)
      throws Throwable {
    try (Cluster cluster = SmallCluster.format(directory)) {
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();
      Node broker = cluster.getBrokers().getFirst();
      SmallCluster.assertSurvives(cluster, "bystander", () -> overloadBroker(cluster, broker));
      for (MemoryOwner owner :
          List.of(
              MemoryOwner.GROUP_STATE,
              MemoryOwner.SHARE_READ_AHEAD,
              MemoryOwner.FETCH_SESSIONS,
              MemoryOwner.CLUSTER_TRAFFIC)) {
        String name = owner.name().toLowerCase(Locale.ROOT);
        Waits.waitUntilAsserted(
            "no memory in use of " + name,
            () -> assertThat(SmallCluster.readMemoryBytes(broker, name, "used")).isZero());
      }
    }
  }

  private static void overloadBroker(Cluster cluster, Node broker) throws Exception {
    var state = new FullState(cluster);
    assertAnswersWhole(broker, state);
    Map<ApiKey, IntFunction<Request<?>>> requests = createRequests(state);
    for (ApiVersionsResponse.ApiVersion versions : listApis(broker)) {
      Api<?, ?> api = Api.findById(versions.apiKey());
      IntFunction<Request<?>> row = requests.get(api.key());
      assertThat(SMALL_APIS.contains(api.key()))
          .as("%s is in one table", api.key())
          .isEqualTo(row == null);
      if (api.key() == ApiKey.SHARE_FETCH) {
        state.deleteSmallGroups();
      }
      try (var clients = new StalledClients()) {
        if (row == null) {
          byte[] frame =
              RequestShape.listShapes(api, versions.maxVersion())
                  .getFirst()
                  .encodeFrame(0, new Uuid(1, 1));
          clients
              .addConnections(broker.getSocketAddress(), SMALL_REQUEST_CONNECTION_COUNT, frame)
              .join();
        } else {
          var writes = new ArrayList<CompletableFuture<Void>>();
          for (byte[] frame :
              IntStream.range(0, CONNECTION_COUNT)
                  .mapToObj(
                      index -> HeavyRequests.encodeFrame(row.apply(index), versions.maxVersion()))
                  .toList()) {
            writes.add(clients.addConnections(broker.getSocketAddress(), 1, frame));
          }
          writes.forEach(CompletableFuture::join);
        }
        clients.waitUntilAnswered();
      }
      cluster.requireNoCrash();
      cluster.waitUntil(
          "the memory of %s to be released".formatted(api.key()),
          () -> SmallCluster.readClientMemoryBytes(broker, "used") == 0);
    }
    state.deleteOtherGroups();
  }

  /** A refusal is for concurrent requests. One alone gets its whole response. */
  private static void assertAnswersWhole(Node broker, FullState state) throws IOException {
    try (var connection = new WireConnection(broker)) {
      assertThat(connection.send(createOffsetFetch(), 8).groups())
          .hasSameSizeAs(FullState.LARGE_GROUP_IDS)
          .map(OffsetFetchResponse.Group::topics)
          .allMatch(topics -> topics.getFirst().partitions().size() == FullState.PARTITION_COUNT);
      assertThat(connection.send(new ListGroupsRequest(List.of(), List.of()), 4).groups().size())
          .isGreaterThan(state.smallGroupIds.size());
      assertThat(connection.send(createShareOffsetsRequest(), 1).groups())
          .hasSameSizeAs(FullState.SHARE_GROUP_IDS)
          .allMatch(
              group -> group.topics().getFirst().partitions().size() == FullState.PARTITION_COUNT);
    }
  }

  /** Returns for each API the request of a connection's index. */
  private static Map<ApiKey, IntFunction<Request<?>>> createRequests(FullState state) {
    int[] indexes = IntStream.range(0, FullState.PARTITION_COUNT).toArray();
    var requests = new EnumMap<ApiKey, IntFunction<Request<?>>>(ApiKey.class);
    List.<Request<?>>of(
            createFetch(state),
            createOffsetFetch(),
            createShareOffsetsRequest(),
            new MetadataRequest(null, false, false, true),
            new DescribeTopicPartitionsRequest(List.of(), Integer.MAX_VALUE, null),
            new DescribeLogDirsRequest(null),
            new DescribeProducersRequest(
                state.topicNames.stream()
                    .map(name -> new DescribeProducersRequest.Topic(name, indexes))
                    .toList()),
            new ElectLeadersRequest((byte) 0, null, 60_000),
            new ListPartitionReassignmentsRequest(60_000, null),
            new ListGroupsRequest(List.of(), List.of()),
            new DescribeGroupsRequest(FullState.LARGE_GROUP_IDS, true),
            new ConsumerGroupDescribeRequest(FullState.CONSUMER_GROUP_IDS, true),
            new ShareGroupDescribeRequest(FullState.SHARE_GROUP_IDS, true),
            new ListTransactionsRequest(List.of(), new long[0], -1, null),
            new DescribeTransactionsRequest(state.transactionalIds.subList(0, 1_000)))
        .forEach(request -> requests.put(Api.forRequest(request).key(), _ -> request));
    requests.put(ApiKey.SHARE_FETCH, index -> createShareFetch(state, index));
    return requests;
  }

  private static FetchRequest createFetch(FullState state) {
    List<FetchRequest.Partition> partitions =
        IntStream.range(0, FullState.PARTITION_COUNT)
            .mapToObj(index ->
                new FetchRequestBuilder.Partition()
                    .setPartition(index)
                    .setPartitionMaxBytes(1 << 20)
                    .build())
            .toList();
    return new FetchRequestBuilder()
        .setTopics(List.of(new FetchRequest.Topic("", state.topicId, partitions)))
        .build();
  }

  private static Request<?> createShareFetch(FullState state, int memberIndex) {
    List<AcknowledgedTopic.Partition> partitions =
        IntStream.range(0, FullState.PARTITION_COUNT)
            .mapToObj(index -> new AcknowledgedTopic.Partition(index, List.of()))
            .toList();
    return new ShareFetchRequestBuilder()
        .setGroupId(FullState.SHARE_GROUP_IDS.get(memberIndex % FullState.SHARE_GROUP_IDS.size()))
        .setMemberId("member-" + memberIndex)
        .setMaxWaitMs(500)
        .setMaxRecords(500)
        .setTopics(List.of(new AcknowledgedTopic(state.topicId, partitions)))
        .build();
  }

  private static OffsetFetchRequest createOffsetFetch() {
    return new OffsetFetchRequest(
        "",
        List.of(),
        FullState.LARGE_GROUP_IDS.stream()
            .map(groupId -> new OffsetFetchRequest.Group(groupId, null, -1, null))
            .toList(),
        false);
  }

  private static DescribeShareGroupOffsetsRequest createShareOffsetsRequest() {
    return new DescribeShareGroupOffsetsRequest(
        FullState.SHARE_GROUP_IDS.stream()
            .map(groupId -> new DescribeShareGroupOffsetsRequest.Group(groupId, null))
            .toList());
  }

  private static List<ApiVersionsResponse.ApiVersion> listApis(Node node) throws IOException {
    try (var connection = new WireConnection(node)) {
      return connection.send(ApiVersionsRequest.DEFAULT, 3).apiKeys();
    }
  }
}
