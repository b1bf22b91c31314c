package io.towline.controller.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.controller.ControllerFixture;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.metadata.config.ExpandableTopics;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.EpochFence;
import io.towline.protocol.extension.IncarnationChecksum;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequestBuilder;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.RemoveTopicRecord;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A broker's request for more replicas, computed before an operator's reassignment, arrives after
 * it.
 */
class ReplicaExpansionTest {
  private static final String TOPIC = "__consumer_offsets";

  private final ControllerFixture controller = new ControllerFixture().startBrokers(2);

  @BeforeEach
  void createTopic() {
    controller.startBroker(
        controller
            .beginRegistration(1)
            .setIncarnationId(IncarnationIds.generate(new SplittableRandom(1)))
            .build());
    controller.createTopic(TOPIC, 1);
    controller.createTopic("events", 1);
  }

  @Test
  void keepsARunningReassignment() {
    reassignPartition("events", 2);
    assertThat(expandPartition("events", 1, 2)).isEqualTo(ErrorCode.REASSIGNMENT_IN_PROGRESS);
    assertThat(controller.getPartition("events").removingReplicas()).containsExactly(1);
  }

  @Test
  void keepsACompletedReassignment() {
    controller.startBrokers(3, 4);
    reassignPartition(TOPIC, 2, 3, 4);
    controller.alterIsr(controller.buildIsrChange(TOPIC, 1, 2, 3, 4));
    expandPartition(TOPIC, 1, 2, 3);
    assertThat(controller.getPartition(TOPIC).replicas()).containsExactly(2, 3, 4);
  }

  @Test
  void keepsAnOperatorsLowerReplicaCountAcrossAFailover() {
    reassignPartition(TOPIC, 2);
    controller.alterIsr(controller.buildIsrChange(TOPIC, 1, 2));
    controller.startNewEpoch();
    expandPartition(TOPIC, 2, 1);
    assertThat(controller.getPartition(TOPIC).replicas()).containsExactly(2);
  }

  @Test
  void expandsAfterAReassignmentToEveryBroker() {
    reassignPartition(TOPIC, 2, 1);
    controller.alterIsr(controller.buildIsrChange(TOPIC, 1, 2));
    controller.startBrokers(3);
    assertThat(expandPartition(TOPIC, 2, 1, 3)).isEqualTo(ErrorCode.NONE);
    assertThat(controller.getPartition(TOPIC).addingReplicas()).containsExactly(3);
  }

  @Test
  void storesNoKeyInAClusterOfStockBrokers() {
    var stockCluster = new ControllerFixture().startBrokers(1, 2, 3);
    stockCluster.createTopic(TOPIC, 1, 2);
    stockCluster.reassignPartition(TOPIC, 1, 3);

    assertThat(ExpandableTopics.isFixed(stockCluster.getImage(), TOPIC)).isFalse();
    assertThat(BrokerConfigs.listFixedReplicationTopics(stockCluster.getImage())).isEmpty();
  }

  @Test
  void storesNoClusterDefaultBesideAStockBroker() {
    reassignPartition(TOPIC, 2);

    assertThat(BrokerConfigs.listFixedReplicationTopics(controller.getImage())).isEmpty();
  }

  @Test
  void expandsNoTopicInTheClusterDefault() {
    setClusterDefault(TOPIC);
    assertThat(expandPartition(TOPIC, 1, 2)).isEqualTo(ErrorCode.REASSIGNMENT_IN_PROGRESS);
    assertThat(controller.getPartition(TOPIC).replicas()).containsExactly(1);

    setClusterDefault("__transaction_state");
    assertThat(expandPartition(TOPIC, 1, 2)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void expandsARecreatedTopicWhosePredecessorWasFixedBesideAStockBroker() {
    reassignPartition(TOPIC, 2);
    // A stock controller's deletion is only this record.
    controller.startNewEpoch(new RemoveTopicRecord(controller.getTopic(TOPIC).id()));
    controller.createTopic(TOPIC, 1);

    assertThat(expandPartition(TOPIC, 1, 2)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void removesADeletedTopicFromTheClusterDefault() {
    controller.createTopic("__transaction_state", 1);
    setClusterDefault(TOPIC + ",__transaction_state");

    deleteTopic(controller.getTopic(TOPIC).id());
    assertThat(BrokerConfigs.listFixedReplicationTopics(controller.getImage()))
        .containsExactly("__transaction_state");

    deleteTopic(controller.getTopic("__transaction_state").id());
    assertThat(getClusterDefaults()).doesNotContainKey(BrokerConfigs.FIXED_REPLICATION_TOPICS);
  }

  @Test
  void storesNoClusterDefaultBesideAStockBrokerAndABrokerOfAnotherBuild() {
    // The first 24 bits are the build. The last 64 are derived as in IncarnationIds.generate.
    long high = 1L << 40;
    long low = (~high & ~IncarnationChecksum.MASK) | IncarnationChecksum.computeChecksum(high);
    controller.startBroker(
        controller.beginRegistration(3).setIncarnationId(new Uuid(high, low)).build());

    reassignPartition(TOPIC, 2);

    assertThat(BrokerConfigs.listFixedReplicationTopics(controller.getImage())).isEmpty();
  }

  @Test
  void removesTheClusterDefaultWhenAStockBrokerJoins() {
    var cluster = new ControllerFixture();
    for (int brokerId : List.of(1, 2)) {
      Uuid incarnationId = IncarnationIds.generate(new SplittableRandom(brokerId));
      cluster.startBroker(
          cluster.beginRegistration(brokerId).setIncarnationId(incarnationId).build());
    }
    cluster.createTopic(TOPIC, 1);
    cluster.reassignPartition(TOPIC, 2);
    cluster.startBrokers(3);

    assertThat(BrokerConfigs.listFixedReplicationTopics(cluster.getImage())).isEmpty();
    assertThat(ExpandableTopics.isFixed(cluster.getImage(), TOPIC)).isTrue();
  }

  // Expected to fail: journal/bugs/migration/M-019-towline-key-breaks-tool.md
  @Test
  void removesTheRetentionPauseFromTheClusterDefaultWhenAStockBrokerJoins() {
    controller.startNewEpoch(
        new ConfigRecord(ConfigResource.BROKER, "", BrokerConfigs.RETENTION_PAUSED, "true"));
    controller.startBrokers(3);
    Map<String, String> defaults = getClusterDefaults();

    assertThatThrownBy(() -> assertThat(defaults).doesNotContainKey(BrokerConfigs.RETENTION_PAUSED))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void expandsATopicWithALimitedDefaultFactorUntilAnOperatorRemovesAReplica() {
    controller.call(ControllerFixture.buildCreation("default", 1, -1));
    controller.startNewEpoch();
    controller.startBrokers(3);
    assertThat(isListed("default")).isTrue();
    assertThat(expandPartition("default", 1, 2, 3)).isEqualTo(ErrorCode.NONE);
    controller.alterIsr(controller.buildIsrChange("default", 1, 2, 3));

    reassignPartition("default", 1);

    assertThat(expandPartition("default", 1, 2)).isEqualTo(ErrorCode.REASSIGNMENT_IN_PROGRESS);
    assertThat(isListed("default")).isFalse();
  }

  @Test
  void listsAnyNumberOfTopicsOutsideTheClusterDefaults() {
    Map<String, String> defaults = getClusterDefaults();
    List<CreateTopicsRequest.Topic> topics =
        IntStream.range(0, 1_500)
            .mapToObj(index ->
                ControllerFixture.buildCreation("topic-" + index, 1, -1).topics().getFirst())
            .toList();
    controller.call(new CreateTopicsRequest(topics, 0, false));

    assertThat(ExpandableTopics.listTopics(controller.getImage())).hasSameSizeAs(topics);
    assertThat(getClusterDefaults()).isEqualTo(defaults);
  }

  @Test
  void unlistsDeletedAndExpandedTopics() {
    controller.call(ControllerFixture.buildCreation("deleted", 1, -1));
    controller.call(ControllerFixture.buildCreation("expanded", 1, -1));
    Uuid deletedId = controller.getTopic("deleted").id();
    assertThat(isListed("deleted") && isListed("expanded")).isTrue();

    deleteTopic(deletedId);
    controller.startBrokers(3);
    expandPartition("expanded", 1, 2, 3);

    assertThat(ExpandableTopics.isListed(controller.getImage(), deletedId)).isFalse();
    assertThat(isListed("expanded")).isFalse();
  }

  @Test
  void unlistsAPartlyExpandedTopicThatAnOperatorReduces() {
    controller.call(ControllerFixture.buildCreation("default", 2, -1));
    controller.startBrokers(3);
    expandPartition("default", 1, 2, 3);
    controller.alterIsr(controller.buildIsrChange("default", 1, 2, 3));
    assertThat(isListed("default")).isTrue();

    reassignPartition("default", 1, 2);

    assertThat(isListed("default")).isFalse();
  }

  @Test
  void movesTheListOfAnEarlierBuildOutOfTheClusterDefaults() {
    String key = "towline.expandable.topic.ids";
    controller.startNewEpoch(
        new ConfigRecord(
            ConfigResource.BROKER, "", key, "invalid," + controller.getTopic("events").id()));

    assertThat(isListed("events")).isTrue();
    assertThat(getClusterDefaults()).doesNotContainKey(key);
  }

  private void deleteTopic(Uuid topicId) {
    controller.call(
        new DeleteTopicsRequestBuilder()
            .setTopics(List.of(new DeleteTopicsRequest.Topic(null, topicId)))
            .build());
  }

  private void setClusterDefault(String topicNames) {
    controller.startNewEpoch(
        new ConfigRecord(
            ConfigResource.BROKER, "", BrokerConfigs.FIXED_REPLICATION_TOPICS, topicNames));
  }

  private boolean isListed(String topicName) {
    return ExpandableTopics.isListed(controller.getImage(), controller.getTopic(topicName).id());
  }

  private Map<String, String> getClusterDefaults() {
    return controller.getImage().configs().get(ConfigResource.CLUSTER_DEFAULT);
  }

  private void reassignPartition(String topicName, int... target) {
    assertThat(sendRequest("admin", topicName, target)).isEqualTo(ErrorCode.NONE);
  }

  private ErrorCode expandPartition(String topicName, int... target) {
    return sendRequest(EpochFence.formatClientId(1, 1), topicName, target);
  }

  private ErrorCode sendRequest(String clientId, String topicName, int[] target) {
    controller.setClientId(clientId);
    var topic =
        new AlterPartitionReassignmentsRequest.Topic(
            topicName, List.of(new AlterPartitionReassignmentsRequest.Partition(0, target)));
    return ErrorCode.forCode(
        controller
            .call(new AlterPartitionReassignmentsRequest(0, true, List.of(topic)))
            .responses()
            .getFirst()
            .partitions()
            .getFirst()
            .errorCode());
  }
}
