package io.towline.controller.topic;

import static io.towline.controller.ControllerFixture.buildCreation;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.QuotaEntity;
import io.towline.metadata.config.ConfigSource;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.UnregisterBrokerRequest;
import io.towline.protocol.message.topic.CreatePartitionsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.CreateTopicsResponse;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsResponse;
import io.towline.protocol.metadata.ClientQuotaRecord;
import io.towline.protocol.metadata.QuotaEntityPart;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicAdministrationTest {
  private final ControllerFixture controller = new ControllerFixture().startBrokers(1, 2, 3, 4);

  private List<ErrorCode> create(CreateTopicsRequest request) {
    return controller.call(request).topics().stream()
        .map(topic -> ErrorCode.forCode(topic.errorCode()))
        .toList();
  }

  private List<ErrorCode> create(CreateTopicsRequest.Topic... topics) {
    return create(new CreateTopicsRequest(List.of(topics), 0, false));
  }

  private static CreateTopicsRequest.Topic buildTopic(
      String name, CreateTopicsRequest.ConfigEntry... configs) {
    return new CreateTopicsRequest.Topic(name, 1, (short) 1, List.of(), List.of(configs));
  }

  private static CreateTopicsRequest.Topic buildManualTopic(
      CreateTopicsRequest.Assignment... assignments) {
    return new CreateTopicsRequest.Topic("manual", -1, (short) -1, List.of(assignments), List.of());
  }

  private static CreateTopicsRequest.Assignment assign(int index, int... replicas) {
    return new CreateTopicsRequest.Assignment(index, replicas);
  }

  private ErrorCode addPartitions(
      String name,
      int count,
      @Nullable List<CreatePartitionsRequest.Assignment> assignments,
      boolean validateOnly) {
    return ErrorCode.forCode(
        controller
            .call(
                new CreatePartitionsRequest(
                    List.of(new CreatePartitionsRequest.Topic(name, count, assignments)),
                    0,
                    validateOnly))
            .results()
            .getFirst()
            .errorCode());
  }

  private List<DeleteTopicsResponse.Topic> delete(DeleteTopicsRequest.Topic... topics) {
    return controller.call(new DeleteTopicsRequest(List.of(topics), List.of(), 0)).responses();
  }

  private static List<ErrorCode> getErrors(List<DeleteTopicsResponse.Topic> results) {
    return results.stream().map(result -> ErrorCode.forCode(result.errorCode())).toList();
  }

  private void allowOnly(Set<String> grants) {
    controller.setAuthorizer((_, _, operation, _, name) -> grants.contains(operation + " " + name));
  }

  @Test
  void defaultsToThreeReplicasWhereTheClusterHasThem() {
    CreateTopicsResponse.Topic result =
        controller.call(buildCreation("a", -1, -1)).topics().getFirst();
    assertThat(result.replicationFactor()).isEqualTo((short) 3);
    assertThat(result.configs())
        .contains(
            new CreateTopicsResponse.ConfigEntry(
                "min.insync.replicas",
                "2",
                false,
                ConfigSource.DYNAMIC_CLUSTER_DEFAULT.code(),
                false));
    assertThat(
            new ControllerFixture()
                .startBrokers(1)
                .call(buildCreation("a", -1, -1))
                .topics()
                .getFirst()
                .replicationFactor())
        .isEqualTo((short) 1);
  }

  @Test
  void eachTopicOfARequestFailsAlone() {
    create(buildTopic("old.name"));
    assertThat(
            create(
                buildTopic("twice"),
                buildTopic("twice"),
                buildTopic("__cluster_metadata"),
                buildTopic("a b"),
                buildTopic("old_name"),
                buildTopic("old.name"),
                buildTopic("c", new CreateTopicsRequest.ConfigEntry("retention.ms", "soon")),
                buildTopic("d", new CreateTopicsRequest.ConfigEntry("retention.ms", null)),
                buildTopic("valid", new CreateTopicsRequest.ConfigEntry("retention.ms", "5"))))
        .containsExactly(
            ErrorCode.INVALID_REQUEST,
            ErrorCode.INVALID_REQUEST,
            ErrorCode.INVALID_TOPIC_EXCEPTION,
            ErrorCode.INVALID_TOPIC_EXCEPTION,
            ErrorCode.TOPIC_ALREADY_EXISTS,
            ErrorCode.INVALID_CONFIG,
            ErrorCode.INVALID_CONFIG,
            ErrorCode.NONE);
    assertThat(controller.getImage().topicCount()).isEqualTo(2);
    assertThat(controller.getImage().configs().get(ConfigResource.ofTopic("valid")))
        .containsEntry("retention.ms", "5");
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1, INVALID_PARTITIONS",
    "-2, 1, INVALID_PARTITIONS",
    "1, 0, INVALID_REPLICATION_FACTOR",
    "1, 5, INVALID_REPLICATION_FACTOR"
  })
  void refusesInvalidCounts(int partitionCount, int factor, ErrorCode expected) {
    assertThat(create(buildCreation("a", partitionCount, factor))).containsExactly(expected);
  }

  @Test
  void refusesInvalidManualAssignments() {
    controller.killBrokers(4);
    for (CreateTopicsRequest.Topic topic :
        List.of(
            buildManualTopic(assign(1, 1)),
            buildManualTopic(assign(0, 1), assign(0, 2)),
            buildManualTopic(assign(0, 1), assign(1, 2, 3)),
            buildManualTopic(assign(0, 4)))) {
      assertThat(create(topic)).containsExactly(ErrorCode.INVALID_REPLICA_ASSIGNMENT);
    }
    assertThat(create(buildManualTopic(assign(1, 2, 3), assign(0, 4, 1))))
        .containsExactly(ErrorCode.NONE);
    assertThat(controller.getPartition("manual").isr()).containsExactly(1);
  }

  // KAFKA-13841
  @Test
  void placesReplicasOnRegisteredBrokersThatHaveBeenSilentSinceAFailover() {
    controller.killBrokers(3, 4);
    controller.startNewEpoch();
    assertThat(create(buildCreation("a", 1, 4))).containsExactly(ErrorCode.NONE);
    assertThat(controller.getPartition("a").isr()).containsExactlyInAnyOrder(1, 2);
  }

  // KAFKA-13324
  @Test
  void validateOnlyGivesTheSameAnswerWithoutRecords() {
    controller.createTopic("a", 1);
    controller.takeRecords();
    assertThat(create(new CreateTopicsRequest(List.of(buildTopic("a"), buildTopic("b")), 0, true)))
        .containsExactly(ErrorCode.TOPIC_ALREADY_EXISTS, ErrorCode.NONE);
    assertThat(addPartitions("a", 2, null, true)).isEqualTo(ErrorCode.NONE);
    assertThat(controller.takeRecords()).isEmpty();
    assertThat(create(buildTopic("b"))).containsExactly(ErrorCode.NONE);
  }

  @Test
  void growsATopic() {
    controller.createTopic("a", 1, 2);
    assertThat(addPartitions("unknown", 2, null, false))
        .isEqualTo(ErrorCode.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(addPartitions("a", 1, null, false)).isEqualTo(ErrorCode.INVALID_PARTITIONS);
    assertThat(addPartitions("a", 10_002, null, false)).isEqualTo(ErrorCode.POLICY_VIOLATION);
    assertThat(
            addPartitions(
                "a", 2, List.of(new CreatePartitionsRequest.Assignment(new int[] {1})), false))
        .isEqualTo(ErrorCode.INVALID_REPLICA_ASSIGNMENT);
    assertThat(addPartitions("a", 5, null, false)).isEqualTo(ErrorCode.NONE);
    assertThat(controller.getTopic("a").partitions())
        .hasSize(5)
        .allMatch(partition -> partition.isr().length == 2);
  }

  @Test
  void refusesTheSecondOfTwoCollidingNamesInOneRequest() {
    assertThat(create(buildTopic("a.b"), buildTopic("a_b")))
        .containsExactly(ErrorCode.NONE, ErrorCode.INVALID_TOPIC_EXCEPTION);
    assertThat(controller.getImage().getTopic("a_b")).isNull();
  }

  @Test
  void deletesByNameOrIdButNotByBoth() {
    create(buildTopic("a"), buildTopic("b"));
    var byName = new DeleteTopicsRequest.Topic("a", Uuid.ZERO);
    var byId = new DeleteTopicsRequest.Topic(null, controller.getTopic("a").id());
    assertThat(getErrors(delete(byName, byId))).containsExactly(ErrorCode.INVALID_REQUEST);
    assertThat(
            getErrors(
                delete(
                    byName,
                    byName,
                    new DeleteTopicsRequest.Topic(null, Uuid.ZERO),
                    new DeleteTopicsRequest.Topic("a", byId.topicId()))))
        .hasSize(3)
        .containsOnly(ErrorCode.INVALID_REQUEST);
    assertThat(getErrors(delete(byId, new DeleteTopicsRequest.Topic("b", Uuid.ZERO))))
        .containsExactly(ErrorCode.NONE, ErrorCode.NONE);
    assertThat(getErrors(delete(byName, byId)))
        .containsExactly(ErrorCode.UNKNOWN_TOPIC_OR_PARTITION, ErrorCode.UNKNOWN_TOPIC_ID);
  }

  @Test
  void deletionCanBeDisabled() {
    var disabled =
        new ControllerFixture(MetadataVersion.LATEST, Map.of("delete.topic.enable", "false"));
    var request = new DeleteTopicsRequest(List.of(), List.of("a"), 0);
    assertThat(getErrors(disabled.call(request).responses()))
        .containsExactly(ErrorCode.TOPIC_DELETION_DISABLED);
    assertThat(getErrors(disabled.awaitResponse(disabled.submit(request, 2)).responses()))
        .containsExactly(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void unauthorizedCallerChangesAndLearnsNothing() {
    controller.createTopic("secret", 1);
    Uuid topicId = controller.getTopic("secret").id();
    allowOnly(Set.of("CREATE mine"));
    assertThat(create(buildTopic("secret"), buildTopic("mine")))
        .containsExactly(ErrorCode.TOPIC_AUTHORIZATION_FAILED, ErrorCode.NONE);
    assertThat(addPartitions("secret", 2, null, false))
        .isEqualTo(ErrorCode.TOPIC_AUTHORIZATION_FAILED);
    assertThat(
            getErrors(
                delete(
                    new DeleteTopicsRequest.Topic("secret", Uuid.ZERO),
                    new DeleteTopicsRequest.Topic("absent", Uuid.ZERO))))
        .containsOnly(ErrorCode.TOPIC_AUTHORIZATION_FAILED);
    assertThat(delete(new DeleteTopicsRequest.Topic(null, topicId)).getFirst().name()).isNull();
    assertThat(controller.call(controller.beginHeartbeat(1).build()).errorCode())
        .isEqualTo(ErrorCode.CLUSTER_AUTHORIZATION_FAILED.code());
    assertThat(controller.call(new UnregisterBrokerRequest(1)).errorCode())
        .isEqualTo(ErrorCode.CLUSTER_AUTHORIZATION_FAILED.code());
  }

  @Test
  void mutationQuotaRefusesNewVersionsAndDelaysOldOnes() {
    controller.commitRecords(
        new ClientQuotaRecord(
            List.of(new QuotaEntityPart(QuotaEntity.USER, null)),
            "controller_mutation_rate",
            1,
            false));
    assertThat(controller.call(buildCreation("a", 13, 1)).throttleTimeMs()).isEqualTo(2_000);
    assertThat(create(buildTopic("b"))).containsExactly(ErrorCode.THROTTLING_QUOTA_EXCEEDED);
    CreateTopicsResponse old =
        controller.awaitResponse(controller.submit(buildCreation("b", 1, 1), 5));
    assertThat(old.topics().getFirst().errorCode()).isZero();
    assertThat(old.throttleTimeMs()).isEqualTo(3_000);
    controller.runFor(3_100);
    assertThat(create(buildTopic("c"))).containsExactly(ErrorCode.NONE);
  }
}
