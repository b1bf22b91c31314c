package io.towline.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.controller.ControllerFixture;
import io.towline.controller.engine.RequestOperation;
import io.towline.controller.operation.RequestContext;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.network.Endpoint;
import io.towline.network.SecurityProtocol;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Principal;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.PatternType;
import io.towline.protocol.acl.PermissionType;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.admin.CreateAclsRequest;
import io.towline.protocol.message.admin.CreateDelegationTokenRequestBuilder;
import io.towline.protocol.message.admin.CreateDelegationTokenResponse;
import io.towline.protocol.message.topic.CreateTopicsRequestBuilder;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequestBuilder;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MetadataGrowthTest {
  private static final int MAX_REQUEST_COUNT = 2000;

  private final ControllerFixture controller =
      new ControllerFixture(
              MetadataVersion.V4_3_IV0,
              Map.of("towline.controller.metadata.memory.bytes", "100000"))
          .startBrokers(1, 2);

  @BeforeEach
  void enableAuthorizer() {
    controller.setAuthorizer((_, _, _, _, _) -> true);
  }

  @Test
  void refusesTopicsAtTheLimitButStillMovesAndDeletesThem() {
    controller.startBrokers(IntStream.rangeClosed(3, 20).toArray());
    int topicCount = repeatUntilRefused(this::createTopic);

    assertThat(controller.getImage().topicCount()).isEqualTo(topicCount);
    controller.reassignPartition("topic-0", 1, 2);
    assertThat(controller.getPartition("topic-0").replicas()).contains(1, 2);
    controller.call(
        new DeleteTopicsRequestBuilder()
            .setTopics(List.of(new DeleteTopicsRequest.Topic("topic-0", Uuid.ZERO)))
            .build());
    controller.runFor(3_000, IntStream.rangeClosed(1, 20).toArray());
    assertThat(createTopic(0)).isZero();
    assertThat(createAcl(0)).isZero();
    assertThat(createTopic("__consumer_offsets", 500)).isZero();
  }

  @Test
  void refusesMoreReplicasThanABrokersHeapHolds() {
    assertThat(createTopic("large", 200)).isEqualTo(ErrorCode.POLICY_VIOLATION.code());
    // N-360: these 30 replicas of each broker need 126,000 bytes.
    assertThat(createTopic("medium", 60)).isEqualTo(ErrorCode.POLICY_VIOLATION.code());
    assertThat(createTopic("small", 40)).isZero();
  }

  @Test
  void countsTheMetadataAndTheReplicasTowardOneLimit() {
    assertThat(createTopic("small", 40)).isZero();

    repeatUntilRefused(this::createAcl);

    assertThat(controller.getImage().estimateSizeBytes()).isLessThanOrEqualTo(125_000 - 20 * 4_200);
  }

  @Test
  void onlyRefusesFurtherReplicasForABrokerAboveTheLimit() {
    assertThat(createTopic("__share_group_state", 100)).isZero();

    assertThat(createAcl(0)).isZero();
    assertThat(createTopic(0)).isEqualTo(ErrorCode.POLICY_VIOLATION.code());
  }

  @Test
  void refusesAclsAtTheLimit() {
    int aclCount = repeatUntilRefused(this::createAcl);

    assertThat(controller.getImage().acls().byId()).hasSize(aclCount);
  }

  @Test
  void leavesMostOfTheLimitToOthersWhenOneUserCreatesTokens() {
    repeatUntilRefused(_ -> createToken("alice"));
    repeatUntilRefused(index -> createToken("user-" + index));

    assertThat(createTopic(0)).isZero();
  }

  /** Returns the number of requests that succeeded. */
  private static int repeatUntilRefused(IntUnaryOperator request) {
    int count = 0;
    while (count < MAX_REQUEST_COUNT && request.applyAsInt(count) == 0) {
      count++;
    }
    assertThat(count).isPositive();
    assertThat(request.applyAsInt(count)).isEqualTo(ErrorCode.POLICY_VIOLATION.code());
    return count;
  }

  private int createTopic(int index) {
    return createTopic("topic-" + index, 1);
  }

  private int createTopic(String name, int partitionCount) {
    var topic =
        new CreateTopicsRequestBuilder.Topic()
            .setName(name)
            .setNumPartitions(partitionCount)
            .setReplicationFactor((short) 1)
            .build();
    return controller
        .call(new CreateTopicsRequestBuilder().setTopics(List.of(topic)).build())
        .topics()
        .getFirst()
        .errorCode();
  }

  private int createAcl(int index) {
    var creation =
        new CreateAclsRequest.Creation(
            ResourceType.TOPIC.code(),
            "topic-" + index,
            PatternType.LITERAL.code(),
            "User:alice",
            "*",
            AclOperation.READ.code(),
            PermissionType.ALLOW.code());
    return controller
        .awaitResponse(
            controller.submit(new CreateAclsHandler(), new CreateAclsRequest(List.of(creation)), 3))
        .results()
        .getFirst()
        .errorCode();
  }

  private int createToken(String userName) {
    var response = new CompletableFuture<CreateDelegationTokenResponse>();
    var context =
        new RequestContext(
            new Caller(
                Principal.ofUser(userName, false),
                InetAddress.getLoopbackAddress(),
                Authorizer.DISABLED),
            (short) 3,
            "client",
            new Endpoint("CLIENT", "localhost", 9092, SecurityProtocol.SASL_SSL),
            true);
    var tokens =
        new DelegationTokens(
            new Config("test.properties", Map.of("delegation.token.secret.key", "secret")));
    controller
        .core
        .getEngine()
        .submit(
            new RequestOperation<>(
                new CreateTokenHandler(tokens),
                new CreateDelegationTokenRequestBuilder().build(),
                context,
                (result, _) -> response.complete(result)),
            0);
    return controller.awaitResponse(response).errorCode();
  }
}
