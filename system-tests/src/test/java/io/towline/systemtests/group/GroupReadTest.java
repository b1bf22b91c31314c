package io.towline.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.client.MetadataRequestBuilder;
import io.towline.protocol.message.common.ApiVersionsRequestBuilder;
import io.towline.protocol.message.group.FindCoordinatorRequest;
import io.towline.protocol.message.group.ListGroupsRequest;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.OffsetFetchRequestBuilder;
import io.towline.protocol.message.transaction.AddOffsetsToTxnRequest;
import io.towline.protocol.message.transaction.ListTransactionsRequestBuilder;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of groups and offsets while coordinators move or cannot commit. */
class GroupReadTest {
  private static final int GROUP_COUNT = 30;

  private static final int OFFSETS_PARTITION_COUNT = 12;
  private static final int MOVE_COUNT = 40;
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);

  @TempDir Path directory;

  @Test
  void listsEveryGroupWhileCoordinatorsMove() throws Exception {
    try (Cluster cluster = describeCluster().start();
        Admin lister =
            Admin.create(
                Map.of("bootstrap.servers", cluster.getBootstrapServers(), "retry.backoff.ms", 1));
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      List<String> groupIds = createGroups(cluster);
      Future<?> moves =
          executor.submit(() -> {
            for (int round = 0; round < MOVE_COUNT; round++) {
              rotateCoordinators(cluster.getAdmin(), round);
            }
            return null;
          });
      do {
        assertThat(listGroupIds(lister)).containsExactlyInAnyOrderElementsOf(groupIds);
      } while (!moves.isDone());
      moves.get();
    }
  }

  /** kafkajs asks the brokers one after another, and removes no duplicates. */
  @ParameterizedTest
  @ValueSource(strings = {GroupCoordinator.TOPIC, TransactionCoordinator.TOPIC})
  void listsIdsThatMoveBetweenTheRequestsOfASlowListing(String topic) throws Exception {
    try (Cluster cluster = describeCluster().start()) {
      List<String> ids = createGroups(cluster);
      cluster.getAdmin().fenceProducers(ids).all().get();
      assertThat(listIdsOf(cluster, topic, 101, 102, 103)).containsExactlyInAnyOrderElementsOf(ids);

      List<String> listedIds = listIdsOf(cluster, topic, 101);
      moveCoordinators(cluster.getAdmin(), topic, _ -> List.of(101, 102, 103));
      Thread.sleep(2_000);
      assertThat(Stream.concat(listedIds.stream(), listIdsOf(cluster, topic, 102, 103).stream()))
          .containsAll(ids);

      // A second listing with the same client id reaches the new coordinator first.
      assertThat(listIdsOf(cluster, topic, 101)).containsAll(ids);
      listedIds.addAll(listIdsOf(cluster, topic, 102, 103));
      assertThat(listedIds).containsAll(ids);

      // Expected to fail: journal/bugs/transactions/T-022-inexact-listings.md
      List<String> laterIds = listIdsOf(cluster, topic, 101, 102, 103);
      assertThatThrownBy(() -> assertThat(laterIds).doesNotHaveDuplicates())
          .isInstanceOf(AssertionError.class);
    }
  }

  /** The Java client removes no duplicate transactions. */
  @Test
  void listsEachTransactionOnceAfterAMove() throws Exception {
    try (Cluster cluster = describeCluster().start()) {
      Admin admin = cluster.getAdmin();
      List<String> ids = IntStream.range(0, GROUP_COUNT).mapToObj(index -> "id-" + index).toList();
      admin.fenceProducers(ids).all().get();

      for (List<Integer> replicas : List.of(List.of(101, 102, 103), List.of(102, 103, 101))) {
        electCoordinator(cluster, TransactionCoordinator.TOPIC, replicas);
        admin.describeTransactions(ids).all().get();
        // This client id lists before and after the second move, so it may get duplicates.
        assertThat(admin.listTransactions().all().get())
            .map(TransactionListing::transactionalId)
            .hasSameElementsAs(ids);
        // Each lister has a new client id, so no listing of that id can span the move.
        try (Admin lister =
            Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()))) {
          assertThat(lister.listTransactions().all().get())
              .map(TransactionListing::transactionalId)
              .containsExactlyInAnyOrderElementsOf(ids);
        }
      }

      cluster.getNode(101).terminate();
      cluster.getNode(101).start();
      cluster.waitUntilServing();
      electCoordinator(cluster, TransactionCoordinator.TOPIC, List.of(101, 102, 103));
      // A delegation that times out leaves duplicates. Each lister has a new client id.
      cluster.waitUntil(
          "a listing without duplicates",
          () -> {
            try (Admin lister =
                Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()))) {
              var listings = lister.listTransactions().all().get();
              assertThat(listings).map(TransactionListing::transactionalId).hasSameElementsAs(ids);
              return listings.size() == ids.size();
            }
          });
      assertDelegation(cluster, TransactionCoordinator.TOPIC, 101, 102, ids);
    }
  }

  /** A delegation that times out leaves duplicates, so each attempt has a new client id. */
  private static void assertDelegation(
      Cluster cluster, String topic, int returnedId, int delegateId, List<String> expectedIds) {
    cluster.waitUntil(
        "a listing that broker %d delegates to broker %d".formatted(returnedId, delegateId),
        () -> {
          try (var returned = new WireConnection(cluster.getNode(returnedId));
              var delegate = new WireConnection(cluster.getNode(delegateId))) {
            String clientId = "lister-" + System.nanoTime();
            returned.setClientId(clientId);
            delegate.setClientId(clientId);
            sendSoftwareName(returned, "librdkafka");
            sendSoftwareName(delegate, "librdkafka");
            var ids = new ArrayList<String>();
            if (!addListedIds(returned, topic, ids)
                || !ids.isEmpty()
                || !addListedIds(delegate, topic, ids)) {
              return false;
            }
            assertThat(ids).containsExactlyInAnyOrderElementsOf(expectedIds);
            return true;
          }
        });
  }

  @Test
  void listsTheGroupsOfAReturnedBrokerThatTheClientDoesNotKnow() throws Exception {
    try (Cluster cluster = describeCluster().start()) {
      List<String> ids = createGroups(cluster);
      pauseAndElectThirdBroker(cluster);

      // Another listing with the same client id.
      listIdsOf(cluster, GroupCoordinator.TOPIC, 103);

      assertThat(listIdsOf(cluster, GroupCoordinator.TOPIC, 101, 102)).containsAll(ids);

      // librdkafka opens new connections with an outdated broker list, and has a default client id.
      var listedIds = new ArrayList<String>();
      for (int brokerId : List.of(101, 102)) {
        listIdsOf(cluster, GroupCoordinator.TOPIC, brokerId, 103);
        addIdsAsLibrdkafka(cluster, listedIds, brokerId);
      }
      assertThat(listedIds).containsAll(ids);
    }
  }

  @Test
  void listsEveryGroupAfterAPauseWhetherOrNotTheClientKnowsTheBroker() throws Exception {
    try (Cluster cluster = describeCluster().start()) {
      List<String> ids = createGroups(cluster);
      electCoordinator(cluster, GroupCoordinator.TOPIC, List.of(101, 102, 103));
      listIdsOf(cluster, GroupCoordinator.TOPIC, 101, 102, 103);
      pauseAndElectThirdBroker(cluster);
      assertDelegation(cluster, GroupCoordinator.TOPIC, 103, 101, ids);
      assertThat(listIdsOf(cluster, GroupCoordinator.TOPIC, 101, 102)).hasSameElementsAs(ids);

      // kafka-python can ask a single broker for its groups.
      try (var connection = new WireConnection(cluster.getNode(103))) {
        connection.setClientId("exporter");
        sendSoftwareName(connection, "kafka-python");
        var exportedIds = new ArrayList<String>();
        addGroupIds(cluster, exportedIds, connection);
        assertThat(exportedIds).containsExactlyInAnyOrderElementsOf(ids);
      }

      List<String> listedIds = listIdsOf(cluster, GroupCoordinator.TOPIC, 101, 102, 103);
      assertThat(listedIds).hasSameElementsAs(ids);
      // Expected to fail: journal/bugs/transactions/T-022-inexact-listings.md
      assertThatThrownBy(() -> assertThat(listedIds).doesNotHaveDuplicates())
          .isInstanceOf(AssertionError.class);

      cluster.getNode(101).terminate();
      cluster.waitUntil(
          "the fencing of broker 101",
          () ->
              cluster.getAdmin().describeCluster().nodes().get().stream()
                  .noneMatch(node -> node.id() == 101));
      assertThat(listIdsOf(cluster, GroupCoordinator.TOPIC, 102, 103)).containsAll(ids);
    }
  }

  /** The other brokers have answered before they took over, so they refuse the delegation. */
  @Test
  void listsGroupsToAListingThatReachesTheirCoordinatorOnlyAfterItsReturn() throws Exception {
    try (Cluster cluster = describeCluster().start()) {
      List<String> ids = createGroups(cluster);
      var listedIds = new ArrayList<String>();
      // Another client with the same id has asked only the coordinator.
      addIdsAsLibrdkafka(cluster, new ArrayList<>(), 103);
      addIdsAsLibrdkafka(cluster, listedIds, 101, 102);
      pauseAndElectThirdBroker(cluster);

      addIdsAsLibrdkafka(cluster, listedIds, 103);

      assertThat(listedIds).containsAll(ids);
    }
  }

  @Test
  void listsTheGroupsOfAnUnknownBrokerForAClientThatHasListedBefore() throws Exception {
    try (Cluster cluster = describeCluster().start();
        var first = new WireConnection(cluster.getNode(101));
        var second = new WireConnection(cluster.getNode(102))) {
      List<String> ids = createGroups(cluster);
      addGroupIds(first, new ArrayList<>());
      addGroupIds(second, new ArrayList<>());
      pauseAndElectThirdBroker(cluster);
      // The listing starts well after the move.
      Thread.sleep(3_000);
      // Another client with the same id.
      listIdsOf(cluster, GroupCoordinator.TOPIC, 103);

      var listedIds = new ArrayList<String>();
      for (WireConnection connection : List.of(first, second)) {
        cluster.waitUntil("a listing", () -> addGroupIds(connection, listedIds));
      }

      assertThat(listedIds).containsAll(ids);
    }
  }

  /** The groups are created after the broker's return, so no former coordinator lists them. */
  @ParameterizedTest
  @ValueSource(strings = {GroupCoordinator.TOPIC, TransactionCoordinator.TOPIC})
  void forwardsAListingToABrokerThatItsConnectionsBrokerListLacks(String topic) throws Exception {
    try (Cluster cluster = describeCluster().start();
        var first = new WireConnection(cluster.getNode(101));
        var second = new WireConnection(cluster.getNode(102))) {
      readBrokerListsDuringRestart(cluster, first, second);
      List<String> ids = createGroups(cluster);
      cluster.getAdmin().fenceProducers(ids).all().get();

      var listedIds = new ArrayList<String>();
      for (WireConnection connection : List.of(first, second)) {
        cluster.waitUntil("a listing", () -> addListedIds(connection, topic, listedIds));
      }
      assertThat(listedIds).containsExactlyInAnyOrderElementsOf(ids);

      // Expected to fail: journal/bugs/quorum/Q-181-outdated-broker-list.md
      List<String> reconnectedIds = listIdsOf(cluster, topic, 101, 102);
      assertThatThrownBy(() -> assertThat(reconnectedIds).containsAll(ids))
          .isInstanceOf(AssertionError.class);

      assertThat(countBrokers(first)).isEqualTo(3);
      var currentIds = new ArrayList<String>();
      for (WireConnection connection : List.of(first, second)) {
        cluster.waitUntil("a listing", () -> addListedIds(connection, topic, currentIds));
      }
      currentIds.addAll(listIdsOf(cluster, topic, 103));
      assertThat(currentIds).containsExactlyInAnyOrderElementsOf(ids);
    }
  }

  @Test
  void forwardsAListingAlthoughAnotherClientWithItsIdHasAskedTheCoordinator() throws Exception {
    try (Cluster cluster = describeCluster().start();
        var first = new WireConnection(cluster.getNode(101));
        var second = new WireConnection(cluster.getNode(102))) {
      readBrokerListsDuringRestart(cluster, first, second);
      List<String> ids = createGroups(cluster);

      List<String> directIds = listIdsOf(cluster, GroupCoordinator.TOPIC, 103);
      assertThat(directIds).isNotEmpty();
      var listedIds = new ArrayList<String>();
      addGroupIds(cluster, listedIds, first, second);
      assertThat(listedIds).containsExactlyInAnyOrderElementsOf(ids);

      // Expected to fail if one client has sent all three requests:
      // journal/bugs/quorum/Q-181-outdated-broker-list.md
      listedIds.addAll(directIds);
      assertThatThrownBy(() -> assertThat(listedIds).doesNotHaveDuplicates())
          .isInstanceOf(AssertionError.class);
    }
  }

  @Test
  void listsGroupsThatMoveTwiceDuringAListingAndEndOnAReturnedBroker() throws Exception {
    try (Cluster cluster = describeCluster().start()) {
      List<String> ids = createGroups(cluster);
      electCoordinator(cluster, GroupCoordinator.TOPIC, List.of(101, 102, 103));
      cluster.getNode(103).terminate();
      cluster.getNode(103).start();
      cluster.waitUntilServing();

      // The client has asked brokers 102 and 103 before these moves.
      electCoordinator(cluster, GroupCoordinator.TOPIC, List.of(102, 101, 103));
      electCoordinator(cluster, GroupCoordinator.TOPIC, List.of(103, 101, 102));

      assertThat(listIdsOf(cluster, GroupCoordinator.TOPIC, 101)).containsAll(ids);
    }
  }

  @Test
  void failsAListingWhileAPartitionHasNoCoordinator() throws Exception {
    try (Cluster cluster =
        describeCluster().setProperty("offsets.topic.replication.factor", "1").start()) {
      createGroups(cluster);
      cluster.getNode(103).kill();
      cluster.waitUntilServing();
      assertThat(addListedIds(cluster.getNode(101), GroupCoordinator.TOPIC, new ArrayList<>()))
          .isFalse();
    }
  }

  @Test
  void listsThePartitionsThatHadNoLeaderWhenTheClientReadItsBrokerList() throws Exception {
    try (Cluster cluster =
        describeCluster().setProperty("offsets.topic.replication.factor", "1").start()) {
      List<String> ids = createGroups(cluster);
      cluster.getNode(103).terminate();
      cluster.waitUntil("the fencing of broker 103", () -> countBrokers(cluster) == 2);
      cluster.getNode(103).start();
      cluster.waitUntil("the return of broker 103", () -> countBrokers(cluster) == 3);
      cluster.getAdmin().describeConsumerGroups(ids).all().get();

      assertThat(listIdsOf(cluster, GroupCoordinator.TOPIC, 101, 102)).containsAll(ids);
    }
  }

  @Test
  void answersTheFirstLookupOnlyAfterWaitingForTheOffsetsTopic() throws Exception {
    try (Cluster cluster = describeCluster().start();
        var connection = new WireConnection(cluster.getNode(101))) {
      long startNanos = System.nanoTime();

      var response = connection.send(new FindCoordinatorRequest("group", (byte) 0, List.of()), 2);

      // On a busy machine, the creation can outlast the wait.
      assertThat(
              response.errorCode() == 0
                  || System.nanoTime() - startNanos >= TimeUnit.SECONDS.toNanos(3))
          .as("%s", response)
          .isTrue();
    }
  }

  /** kafkajs sends this request before it looks up the group's coordinator, and does not retry. */
  @Test
  void answersAddOffsetsToTxnOnlyAfterWaitingForTheOffsetsTopic() throws Exception {
    try (Cluster cluster = describeCluster().start();
        var connection = new WireConnection(cluster.getNode(101))) {
      long startNanos = System.nanoTime();

      var response = connection.send(new AddOffsetsToTxnRequest("id", 1, (short) 0, "group"), 1);

      assertThat(
              response.errorCode() == ErrorCode.NOT_COORDINATOR.code()
                  || System.nanoTime() - startNanos >= TimeUnit.SECONDS.toNanos(3))
          .as("%s", response)
          .isTrue();
    }
  }

  @Test
  void servesReadsBelowTheMinimumIsr() throws Exception {
    try (Cluster cluster =
        describeCluster()
            .setProperty("offsets.topic.replication.factor", "2")
            .setProperty("min.insync.replicas", "2")
            .start()) {
      List<String> groupIds = createGroups(cluster);
      var group = new GroupFixture(cluster, groupIds.getFirst());
      group.findCoordinator().terminate();

      assertThat(group.readCommittedOffsets()).isEqualTo(Map.of(0, 7L));
      assertThat(group.describeGroup().members()).isEmpty();
      assertThat(listGroupIds(cluster.getAdmin())).containsExactlyInAnyOrderElementsOf(groupIds);
      for (Node broker : cluster.getBrokers().stream().filter(Node::isStarted).toList()) {
        assertThat(broker.readLog()).doesNotContain("Reloading the coordinator");
      }
    }
  }

  /** Java consumers before 3.9 throw from {@code poll} at COORDINATOR_NOT_AVAILABLE. */
  @Test
  void refusesAnOffsetFetchBehindAFailedCommitWithAnErrorThatEveryConsumerRetries()
      throws Exception {
    try (Cluster cluster =
        describeCluster()
            .disableBrokerTimeouts()
            .setProperty("offsets.commit.timeout.ms", "1000")
            .setProperty("min.insync.replicas", "3")
            .start()) {
      String groupId = createGroups(cluster).getFirst();
      Node coordinator = new GroupFixture(cluster, groupId).findCoordinator();
      var partitions = List.of(new OffsetCommitRequest.Partition(0, 8, -1, ""));
      var commit =
          new OffsetCommitRequest(
              groupId,
              -1,
              "",
              null,
              -1,
              List.of(new OffsetCommitRequest.Topic(PARTITION.topic(), Uuid.ZERO, partitions)));
      var fetch = new OffsetFetchRequestBuilder().setGroupId(groupId).setTopics(null).build();
      var errors = new HashSet<ErrorCode>();
      Node follower = cluster.getNode(coordinator.getId() == 101 ? 102 : 101);
      try (var committer = new WireConnection(coordinator);
          var reader = new WireConnection(coordinator);
          ExecutorService executor = Executors.newSingleThreadExecutor()) {
        follower.pause();
        var failedCommit = executor.submit(() -> committer.send(commit, 8));
        do {
          errors.add(ErrorCode.forCode(reader.send(fetch, 7).errorCode()));
          Thread.sleep(10);
        } while (!failedCommit.isDone());
        assertThat(failedCommit.get().topics().getFirst().partitions().getFirst().errorCode())
            .isNotZero();
      } finally {
        follower.resume();
      }

      assertThat(errors)
          .isSubsetOf(
              ErrorCode.NONE, ErrorCode.NOT_COORDINATOR, ErrorCode.COORDINATOR_LOAD_IN_PROGRESS);
    }
  }

  private ClusterBuilder describeCluster() {
    return GroupFixture.describeCluster(directory)
        .setProperty(
            "transaction.state.log.num.partitions", Integer.toString(OFFSETS_PARTITION_COUNT))
        .setProperty("offsets.topic.num.partitions", Integer.toString(OFFSETS_PARTITION_COUNT));
  }

  private static List<String> createGroups(Cluster cluster) throws Exception {
    GroupFixture.create(cluster, PARTITION.topic());
    List<String> groupIds =
        IntStream.range(0, GROUP_COUNT).mapToObj(index -> "group-" + index).toList();
    for (String groupId : groupIds) {
      cluster
          .getAdmin()
          .alterConsumerGroupOffsets(groupId, Map.of(PARTITION, new OffsetAndMetadata(7)))
          .all()
          .get();
    }
    return groupIds;
  }

  private static void pauseAndElectThirdBroker(Cluster cluster) {
    cluster.getNode(103).pause();
    cluster.waitUntil("the fencing of broker 103", () -> countBrokers(cluster) == 2);
    cluster.getNode(103).resume();
    electCoordinator(cluster, GroupCoordinator.TOPIC, List.of(103, 101, 102));
  }

  /** Makes the first of {@code replicaIds} the leader of every partition of {@code topic}. */
  private static void electCoordinator(Cluster cluster, String topic, List<Integer> replicaIds) {
    cluster.waitUntil(
        "the coordinator " + replicaIds.getFirst(),
        () -> {
          moveCoordinators(cluster.getAdmin(), topic, _ -> replicaIds);
          return AdminOperations.describePartitions(cluster.getAdmin(), topic).stream()
              .allMatch(partition -> partition.leader().id() == replicaIds.getFirst());
        });
    cluster.waitUntilBrokersCaughtUp();
  }

  /** Returns whether the response had no error. */
  private static boolean addGroupIds(WireConnection connection, List<String> ids)
      throws IOException {
    var response = connection.send(new ListGroupsRequest(List.of(), List.of()), 2);
    response.groups().forEach(group -> ids.add(group.groupId()));
    return response.errorCode() == ErrorCode.NONE.code();
  }

  private static int countBrokers(Cluster cluster) throws IOException {
    try (var connection = new WireConnection(cluster.getNode(101))) {
      return countBrokers(connection);
    }
  }

  private static int countBrokers(WireConnection connection) throws IOException {
    return connection.send(new MetadataRequestBuilder().build(), 4).brokers().size();
  }

  private static List<String> listGroupIds(Admin admin) throws Exception {
    return admin.listGroups().all().get().stream().map(GroupListing::groupId).toList();
  }

  private static List<String> listIdsOf(Cluster cluster, String topic, int... brokerIds) {
    var ids = new ArrayList<String>();
    for (int brokerId : brokerIds) {
      cluster.waitUntil(
          "a listing by broker " + brokerId,
          () -> addListedIds(cluster.getNode(brokerId), topic, ids));
    }
    return ids;
  }

  /** Returns whether the response had no error. */
  private static boolean addListedIds(Node broker, String topic, List<String> ids)
      throws IOException {
    try (var connection = new WireConnection(broker)) {
      return addListedIds(connection, topic, ids);
    }
  }

  private static boolean addListedIds(WireConnection connection, String topic, List<String> ids)
      throws IOException {
    if (topic.equals(GroupCoordinator.TOPIC)) {
      return addGroupIds(connection, ids);
    }
    var response = connection.send(new ListTransactionsRequestBuilder().build(), 0);
    response.transactionStates().forEach(state -> ids.add(state.transactionalId()));
    return response.errorCode() == ErrorCode.NONE.code();
  }

  private static void addGroupIds(
      Cluster cluster, List<String> ids, WireConnection... connections) {
    for (WireConnection connection : connections) {
      cluster.waitUntil("a listing", () -> addGroupIds(connection, ids));
    }
  }

  /** Both connections get a list without broker 103. Only {@code first} has a software name. */
  private static void readBrokerListsDuringRestart(
      Cluster cluster, WireConnection first, WireConnection second) throws Exception {
    cluster.getNode(103).terminate();
    cluster.waitUntil("the fencing of broker 103", () -> countBrokers(first) == 2);
    cluster.waitUntil("the fencing of broker 103", () -> countBrokers(second) == 2);
    sendSoftwareName(first, "any-client");
    cluster.getNode(103).start();
    cluster.waitUntilServing();
    cluster.waitUntilBrokersCaughtUp();
  }

  private static void addIdsAsLibrdkafka(Cluster cluster, List<String> ids, int... brokerIds) {
    for (int brokerId : brokerIds) {
      cluster.waitUntil(
          "a listing as librdkafka by broker " + brokerId,
          () -> {
            try (var connection = new WireConnection(cluster.getNode(brokerId))) {
              sendSoftwareName(connection, "librdkafka");
              return addGroupIds(connection, ids);
            }
          });
    }
  }

  private static void sendSoftwareName(WireConnection connection, String name) throws IOException {
    connection.send(
        new ApiVersionsRequestBuilder()
            .setClientSoftwareName(name)
            .setClientSoftwareVersion("2.14.0")
            .build(),
        3);
  }

  private static void rotateCoordinators(Admin admin, int round) throws Exception {
    moveCoordinators(
        admin,
        GroupCoordinator.TOPIC,
        index ->
            IntStream.range(index + round, index + round + 3)
                .mapToObj(position -> 101 + position % 3)
                .toList());
  }

  /** Reassigns every partition of {@code topic}, and elects its first replica. */
  private static void moveCoordinators(
      Admin admin, String topic, IntFunction<List<Integer>> replicasByIndex) throws Exception {
    Map<TopicPartition, Optional<NewPartitionReassignment>> targets = new HashMap<>();
    for (int index = 0; index < OFFSETS_PARTITION_COUNT; index++) {
      targets.put(
          new TopicPartition(topic, index),
          Optional.of(new NewPartitionReassignment(replicasByIndex.apply(index))));
    }
    admin.alterPartitionReassignments(targets).all().get();
    admin.electLeaders(ElectionType.PREFERRED, targets.keySet()).partitions().get();
    Thread.sleep(50);
  }
}
