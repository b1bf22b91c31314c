package io.towline.systemtests.broker;

import static io.towline.metadata.ConfigResource.BROKER;
import static io.towline.metadata.ConfigResource.BROKER_LOGGER;
import static io.towline.metadata.ConfigResource.TOPIC;

import io.towline.protocol.Uuid;
import io.towline.protocol.message.admin.AlterConfigsRequest;
import io.towline.protocol.message.admin.CreateDelegationTokenRequestBuilder;
import io.towline.protocol.message.admin.DescribeAclsRequest;
import io.towline.protocol.message.admin.DescribeClientQuotasRequest;
import io.towline.protocol.message.admin.DescribeConfigsRequest;
import io.towline.protocol.message.admin.DescribeDelegationTokenRequest;
import io.towline.protocol.message.admin.DescribeUserScramCredentialsRequest;
import io.towline.protocol.message.admin.ExpireDelegationTokenRequestBuilder;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.message.admin.ListConfigResourcesRequest;
import io.towline.protocol.message.admin.RenewDelegationTokenRequestBuilder;
import io.towline.protocol.message.client.DescribeClusterRequest;
import io.towline.protocol.message.client.DescribeTopicPartitionsRequest;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.protocol.message.client.PartitionCursor;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequestBuilder;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponse;
import io.towline.protocol.message.common.ApiVersionsResponseBuilder;
import io.towline.protocol.message.common.SaslAuthenticateRequest;
import io.towline.protocol.message.common.SaslHandshakeRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequestBuilder;
import io.towline.testkit.Waits;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Valid and invalid requests for the APIs that a broker answers from metadata or forwards. */
record ControlPlaneScenario(Transcript transcript, Uuid ordersId) {
  private static final Uuid UNKNOWN_ID = new Uuid(7, 7);

  void run() throws IOException {
    recordApiVersions();
    recordMetadata();
    recordDescriptions();
    recordConfigChanges();
    recordCredentialsAndQuotas();
    transcript.recordAllVersions(
        "existing and invalid",
        new CreateTopicsRequest(
            List.of(createTopic("orders", 1), createTopic("bad name", 1), createTopic("wide", 5)),
            10_000,
            false));
    transcript.recordLatest(
        "unknown",
        new DeleteTopicsRequestBuilder()
            .setTopics(List.of(new DeleteTopicsRequestBuilder.Topic().setName("missing").build()))
            .setTimeoutMs(10_000)
            .build());
  }

  private void recordApiVersions() throws IOException {
    ApiVersionsResponse response =
        transcript.send(new ApiVersionsRequest("test", "1", null, -1), 4);
    transcript.recordValue(
        "features", new ApiVersionsResponseBuilder(response).setApiKeys(List.of()).build());
    // KAFKA-18659, sarama#3158: the APIs and their ranges are stock's, Produce 0 included.
    transcript.recordValue(
        "APIs",
        new ApiVersionsResponseBuilder()
            .setApiKeys(
                response.apiKeys().stream()
                    .sorted(Comparator.comparingInt(api -> api.apiKey()))
                    .toList())
            .build());
    transcript.recordFrom(3, "bad name", new ApiVersionsRequest("bad name", "1", null, -1));
    transcript.recordLatest("cluster id only", new ApiVersionsRequest("test", "1", "other", -1));
    transcript.recordLatest("other cluster", new ApiVersionsRequest("test", "1", "other", 101));
    transcript.recordAllVersions("without SASL", new SaslHandshakeRequest("PLAIN"));
    transcript.recordAllVersions("without SASL", new SaslAuthenticateRequest(new byte[0]));
    transcript.recordLatest("controller API", new BrokerHeartbeatRequestBuilder().build());
  }

  private void recordMetadata() throws IOException {
    // kafkajs#1184: null selects all topics, and an empty list none except in version 0.
    transcript.recordFrom(1, "null", new MetadataRequest(null, false, true, true));
    transcript.recordAllVersions("empty", new MetadataRequest(List.of(), false, false, false));
    transcript.recordAllVersions(
        "repeated and invalid", selectByName(true, "orders", "orders", "bad name", ""));
    transcript.recordFrom(4, "missing", selectByName(false, "missing", "__transaction_state"));
    transcript.recordFrom(
        10,
        "by id",
        new MetadataRequest(
            List.of(
                new MetadataRequest.Topic(ordersId, null),
                new MetadataRequest.Topic(UNKNOWN_ID, "empty")),
            false,
            false,
            true));
    transcript.recordFrom(
        10,
        "neither id nor name",
        new MetadataRequest(
            List.of(new MetadataRequest.Topic(Uuid.ZERO, null)), false, false, false));
    transcript.recordLatest("auto-creation", selectByName(true, "automatic"));
    Waits.waitUntil(
        "the automatic topic",
        () ->
            transcript.send(selectByName(false, "automatic"), 12).topics().getFirst().errorCode()
                == 0);
    transcript.recordLatest("auto-created", selectByName(false, "automatic"));
  }

  private void recordDescriptions() throws IOException {
    for (byte endpointType = 0; endpointType <= 3; endpointType++) {
      transcript.recordAllVersions(
          "endpointType=" + endpointType, new DescribeClusterRequest(true, endpointType, true));
    }
    var topics =
        Stream.of("orders", "empty", "missing", "bad name")
            .map(DescribeTopicPartitionsRequest.Topic::new)
            .toList();
    for (int limit : new int[] {0, 1, 2, 2000}) {
      for (PartitionCursor cursor :
          Arrays.asList(
              null,
              new PartitionCursor("orders", 1),
              new PartitionCursor("orders", 9),
              new PartitionCursor("orders", -1),
              new PartitionCursor("b", 0))) {
        transcript.recordLatest(
            "all limit=%d %s".formatted(limit, cursor),
            new DescribeTopicPartitionsRequest(List.of(), limit, cursor));
        transcript.recordLatest(
            "named limit=%d %s".formatted(limit, cursor),
            new DescribeTopicPartitionsRequest(topics, limit, cursor));
      }
    }
    transcript.recordAllVersions("all", new ListConfigResourcesRequest(List.of()));
    transcript.recordLatest("unknown type", new ListConfigResourcesRequest(List.of((byte) 3)));
    transcript.recordAllVersions(
        "without an authorizer",
        new DescribeAclsRequest((byte) 1, null, (byte) 1, null, null, (byte) 1, (byte) 1));
  }

  private void recordConfigChanges() throws IOException {
    record Change(byte type, String name, String key, String value) {}
    List<Change> changes =
        List.of(
            new Change(TOPIC, "empty", "retention.ms", "1000000"),
            new Change(TOPIC, "empty", "retention.ms", "soon"),
            new Change(TOPIC, "empty", "retention.ms", null),
            new Change(TOPIC, "empty", "no.such.key", "1"),
            new Change(TOPIC, "missing", "retention.ms", "1"),
            new Change(BROKER, "101", "max.connections", "5000"),
            new Change(BROKER, "101", "max.connections", "many"),
            new Change(BROKER, "101", "node.id", "5"),
            new Change(BROKER, "101", "custom.key", "5"),
            new Change(BROKER, "101", "ssl.keystore.location", "/nonexistent"),
            new Change(BROKER, "101", "cordoned.log.dirs", "/nonexistent"),
            new Change(BROKER, "102", "max.connections", "5000"),
            new Change(BROKER, "x", "max.connections", "5000"),
            new Change(BROKER, "", "log.retention.ms", "soon"),
            new Change(BROKER, "", "listener.name.broker.ssl.keystore.location", "/nonexistent"),
            new Change(BROKER_LOGGER, "101", "no.such.logger", "INFO"),
            new Change((byte) 3, "x", "key", "1"));
    for (Change change : changes) {
      var resource =
          new IncrementalAlterConfigsRequest.Resource(
              change.type(),
              change.name(),
              List.of(
                  new IncrementalAlterConfigsRequest.Operation(
                      change.key(), IncrementalAlterConfigsRequest.SET, change.value())));
      transcript.recordLatest(
          change.toString(), new IncrementalAlterConfigsRequest(List.of(resource), false));
      transcript.recordLatest(
          "twice " + change, new IncrementalAlterConfigsRequest(List.of(resource, resource), true));
      transcript.recordLatest(
          change.toString(),
          new AlterConfigsRequest(
              List.of(
                  new AlterConfigsRequest.Resource(
                      change.type(),
                      change.name(),
                      List.of(new AlterConfigsRequest.Entry(change.key(), change.value())))),
              true));
    }
    var resources =
        List.of(
            new DescribeConfigsRequest.Resource(
                TOPIC, "empty", List.of("max.message.bytes", "cleanup.policy", "no.such.key")),
            new DescribeConfigsRequest.Resource(TOPIC, "missing", null),
            new DescribeConfigsRequest.Resource(TOPIC, "bad name", null),
            new DescribeConfigsRequest.Resource(BROKER, "101", List.of("node.id")),
            new DescribeConfigsRequest.Resource(BROKER, "102", null));
    var retention =
        List.of(new DescribeConfigsRequest.Resource(TOPIC, "empty", List.of("retention.ms")));
    transcript.recordLatest("retention", new DescribeConfigsRequest(retention, false, false));
    transcript.recordLatest(
        "retention with synonyms", new DescribeConfigsRequest(retention, true, false));
    for (var resource : resources) {
      transcript.recordAllVersions(
          resource.toString(), new DescribeConfigsRequest(List.of(resource), true, false));
    }
  }

  private void recordCredentialsAndQuotas() throws IOException {
    var user = new DescribeUserScramCredentialsRequest.User("alice");
    transcript.recordLatest("all", new DescribeUserScramCredentialsRequest(null));
    transcript.recordLatest(
        "unknown and repeated",
        new DescribeUserScramCredentialsRequest(
            List.of(user, user, new DescribeUserScramCredentialsRequest.User("bob"))));
    transcript.recordAllVersions("over plaintext", new DescribeDelegationTokenRequest(null));
    transcript.recordAllVersions(
        "over plaintext", new CreateDelegationTokenRequestBuilder().build());
    transcript.recordAllVersions(
        "over plaintext", new RenewDelegationTokenRequestBuilder().build());
    transcript.recordAllVersions(
        "over plaintext", new ExpireDelegationTokenRequestBuilder().build());
    for (String type : List.of("user", "", "rack")) {
      for (byte matchType = 0; matchType <= 3; matchType++) {
        transcript.recordLatest(
            "type=%s matchType=%d".formatted(type, matchType),
            new DescribeClientQuotasRequest(
                List.of(new DescribeClientQuotasRequest.Component(type, matchType, null)), false));
      }
    }
  }

  static CreateTopicsRequest.Topic createTopic(String name, int replicationFactor) {
    return new CreateTopicsRequest.Topic(name, 3, (short) replicationFactor, List.of(), List.of());
  }

  private static MetadataRequest selectByName(boolean allowsCreation, String... names) {
    return new MetadataRequest(
        Arrays.stream(names).map(name -> new MetadataRequest.Topic(Uuid.ZERO, name)).toList(),
        allowsCreation,
        false,
        true);
  }
}
