package io.towline.controller.admin;

import static io.towline.protocol.message.admin.IncrementalAlterConfigsRequest.SET;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.controller.ControllerFixture;
import io.towline.controller.operation.RequestHandler;
import io.towline.metadata.Acl;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.QuotaEntity;
import io.towline.metadata.feature.Feature;
import io.towline.node.security.ClusterSecurity;
import io.towline.protocol.Api;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.PatternType;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.message.admin.AlterClientQuotasRequest;
import io.towline.protocol.message.admin.AlterConfigsRequest;
import io.towline.protocol.message.admin.DeleteAclsRequest;
import io.towline.protocol.message.admin.DeleteAclsResponse;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.message.admin.UpdateFeaturesRequest;
import io.towline.protocol.metadata.ClearElrRecord;
import io.towline.protocol.metadata.ClientQuotaRecord;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.DelegationTokenRecordBuilder;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.QuotaEntityPart;
import io.towline.protocol.metadata.RemoveAccessControlEntryRecord;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the comparison with stock cannot show: record order, time, and deliberate differences. */
class AdminHandlersTest {
  private static final Config CONFIG =
      new Config(
          "test.properties", Map.of("node.id", "1000", "delegation.token.secret.key", "secret"));

  private final ControllerFixture controller = new ControllerFixture().startBrokers(1, 2, 3);

  @BeforeEach
  void createTopic() {
    controller.createTopic("orders", 1, 2, 3);
    controller.takeBatches();
  }

  @Test
  void changeOfMinIsrClearsTheElrInTheSameBatch() {
    assertThat(replaceConfigs(ConfigResource.ofTopic("orders"), "min.insync.replicas", "3", false))
        .isEqualTo(ErrorCode.NONE);

    assertThat(controller.takeBatches())
        .contains(
            List.of(
                new ConfigRecord(ConfigResource.TOPIC, "orders", "min.insync.replicas", "3"),
                new ClearElrRecord("orders")));
  }

  // KAFKA-13324
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void incrementalConfigChangeIsWrittenUnlessValidateOnly(boolean validateOnly) {
    var operation = new IncrementalAlterConfigsRequest.Operation("retention.ms", SET, "1");
    var resource =
        new IncrementalAlterConfigsRequest.Resource(
            ConfigResource.TOPIC, "orders", List.of(operation));

    var response =
        call(
            new IncrementalAlterConfigsHandler(
                new ConfigEditor(CONFIG, controller.core.getMinIsrChanges()), null),
            new IncrementalAlterConfigsRequest(List.of(resource), validateOnly));

    assertThat(response.responses().getFirst().errorCode()).isZero();
    assertThat(controller.takeRecords()).hasSize(validateOnly ? 0 : 1);
  }

  // KAFKA-13324
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void featureUpdateIsWrittenUnlessValidateOnly(boolean validateOnly) {
    var update =
        new UpdateFeaturesRequest.Update(
            "eligible.leader.replicas.version",
            (short) 0,
            false,
            UpdateFeaturesRequest.SAFE_DOWNGRADE);

    var response =
        call(
            new UpdateFeaturesHandler(CONFIG, null, controller.core.getMinIsrChanges()),
            new UpdateFeaturesRequest(0, List.of(update), validateOnly));

    assertThat(response.errorCode()).as(response.errorMessage()).isZero();
    assertThat(controller.takeRecords())
        .isEqualTo(
            validateOnly
                ? List.of()
                : List.of(
                    new ClearElrRecord(""), new FeatureLevelRecord(update.feature(), (short) 0)));
  }

  @ParameterizedTest
  @CsvSource({"false, , 1", "false, 3, 3", "true, , 2"})
  void enablingElrStoresTheMinIsrThatTheBrokersUse(
      boolean isTowlineBroker, String fileValue, String expectedValue) {
    var cluster = new ControllerFixture();
    var registration = cluster.beginRegistration(1);
    if (isTowlineBroker) {
      registration.setIncarnationId(IncarnationIds.generate(new Random(1)));
    }
    cluster.startBroker(registration.build());
    cluster.commitRecords(
        new FeatureLevelRecord(Feature.ELR.featureName(), (short) 0),
        new ConfigRecord(ConfigResource.BROKER, "", "min.insync.replicas", null));
    Config config =
        fileValue == null ? CONFIG : CONFIG.withOverrides(Map.of("min.insync.replicas", fileValue));
    var update =
        new UpdateFeaturesRequest.Update(
            Feature.ELR.featureName(), (short) 1, false, UpdateFeaturesRequest.UPGRADE);

    cluster.awaitResponse(
        cluster.submit(
            new UpdateFeaturesHandler(config, null, controller.core.getMinIsrChanges()),
            new UpdateFeaturesRequest(0, List.of(update), false),
            1));

    assertThat(cluster.getImage().configs().get(ConfigResource.CLUSTER_DEFAULT))
        .containsEntry("min.insync.replicas", expectedValue);
  }

  @Test
  void quotaThatStockStoredForAHostNameCanBeRemoved() {
    var entity = List.of(new QuotaEntityPart("ip", "client.example"));
    controller.commitRecords(new ClientQuotaRecord(entity, "connection_creation_rate", 5, false));
    var removal = new AlterClientQuotasRequest.Operation("connection_creation_rate", 0, true);

    call(
        new AlterClientQuotasHandler(),
        new AlterClientQuotasRequest(
            List.of(new AlterClientQuotasRequest.Entry(entity, List.of(removal))), false));

    assertThat(controller.getImage().quotas().containsKey(new QuotaEntity(entity))).isFalse();
  }

  // KAFKA-13324
  @Test
  void validateOnlyWritesNoRecord() {
    var quota =
        new AlterClientQuotasRequest.Entry(
            List.of(new QuotaEntityPart("user", "alice")),
            List.of(new AlterClientQuotasRequest.Operation("producer_byte_rate", 1, false)));

    assertThat(replaceConfigs(ConfigResource.ofTopic("orders"), "retention.ms", "1", true))
        .isEqualTo(ErrorCode.NONE);
    assertThat(replaceConfigs(ConfigResource.ofTopic("orders"), "retention.ms", "-2", true))
        .isEqualTo(ErrorCode.INVALID_CONFIG);
    assertThat(
            call(new AlterClientQuotasHandler(), new AlterClientQuotasRequest(List.of(quota), true))
                .entries()
                .getFirst()
                .errorCode())
        .isZero();

    assertThat(controller.takeRecords()).isEmpty();
  }

  @Test
  void refusesABrokerValueThatNoBrokerCouldParse() {
    assertThat(replaceConfigs(ConfigResource.ofBroker(1), "log.retention.ms", "soon", false))
        .isEqualTo(ErrorCode.INVALID_CONFIG);
    assertThat(
            replaceConfigs(ConfigResource.ofBroker(1), "num.io.threads", "${env:THREADS}", false))
        .isEqualTo(ErrorCode.NONE);
  }

  @Test
  void keyOfAnOlderReleaseIsKeptAndBlocksNoChange() {
    controller.commitRecords(
        new ConfigRecord(ConfigResource.TOPIC, "orders", "message.format.version", "3.0"));
    var operation = new IncrementalAlterConfigsRequest.Operation("retention.ms", SET, "1");
    var resource =
        new IncrementalAlterConfigsRequest.Resource(
            ConfigResource.TOPIC, "orders", List.of(operation));

    call(
        new IncrementalAlterConfigsHandler(
            new ConfigEditor(CONFIG, controller.core.getMinIsrChanges()), null),
        new IncrementalAlterConfigsRequest(List.of(resource), false));

    assertThat(controller.getImage().configs().get(ConfigResource.ofTopic("orders")))
        .containsOnlyKeys("message.format.version", "retention.ms");
  }

  // KAFKA-13892
  @Test
  void aclThatSeveralFiltersMatchIsRemovedOnce() {
    var config =
        CONFIG.withOverrides(
            Map.of(
                "authorizer.class.name",
                "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
                "super.users",
                "User:ANONYMOUS"));
    controller.setAuthorizer(new ClusterSecurity(config).getAuthorizer());
    var id = new Uuid(5, 5);
    controller.commitRecords(
        new Acl((byte) 2, "ord", (byte) 4, "User:alice", "*", (byte) 3, (byte) 3).toRecord(id));
    controller.takeBatches();
    byte any = 1;

    DeleteAclsResponse response =
        call(
            new DeleteAclsHandler(),
            new DeleteAclsRequest(
                List.of(
                    new DeleteAclsRequest.Filter(
                        any, "orders", PatternType.MATCH.code(), null, null, any, any),
                    new DeleteAclsRequest.Filter(any, null, any, "User:alice", null, any, any),
                    new DeleteAclsRequest.Filter(any, "ord", any, null, null, any, any),
                    new DeleteAclsRequest.Filter(any, "ord", any, "User:bob", null, any, any))));

    assertThat(response.filterResults())
        .extracting(result -> result.matchingAcls().size())
        .containsExactly(1, 1, 1, 0);
    assertThat(controller.takeRecords()).containsExactly(new RemoveAccessControlEntryRecord(id));
  }

  @Test
  void periodicTaskRemovesOnlyExpiredTokens() {
    controller.commitRecords(
        new DelegationTokenRecordBuilder()
            .setTokenId("expired")
            .setMaxTimestamp(Long.MAX_VALUE)
            .build(),
        new DelegationTokenRecordBuilder()
            .setTokenId("valid")
            .setMaxTimestamp(Long.MAX_VALUE)
            .setExpirationTimestamp(Long.MAX_VALUE)
            .build());
    AdminHandlers.scheduleTasks(
        CONFIG.withOverrides(Map.of("delegation.token.expiry.check.interval.ms", "500")),
        controller.core.getEngine());
    controller.startNewEpoch();

    controller.runFor(1_000, 1, 2, 3);

    assertThat(controller.getImage().credentials().tokens()).containsOnlyKeys("valid");
  }

  private ErrorCode replaceConfigs(
      ConfigResource resource, String name, String value, boolean validateOnly) {
    var request =
        new AlterConfigsRequest(
            List.of(
                new AlterConfigsRequest.Resource(
                    resource.type(),
                    resource.name(),
                    List.of(new AlterConfigsRequest.Entry(name, value)))),
            validateOnly);
    return ErrorCode.forCode(
        call(
                new AlterConfigsHandler(
                    new ConfigEditor(CONFIG, controller.core.getMinIsrChanges())),
                request)
            .responses()
            .getFirst()
            .errorCode());
  }

  private <Q extends Request<R>, R extends Response> R call(
      RequestHandler<Q, R> handler, Q request) {
    return controller.awaitResponse(
        controller.submit(handler, request, Api.forRequest(request).maxVersion()));
  }
}
