package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.network.Envelopes;
import io.towline.protocol.Api;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Principal;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.protocol.extension.EpochFence;
import io.towline.protocol.message.common.EnvelopeRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import io.towline.testkit.fault.ProxyNetwork;
import io.towline.testkit.fault.ProxyNetwork.Impairment;
import io.towline.testkit.fault.ProxyNetwork.Link;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A forwarded change is delayed, or the quorum's leader fails while a broker waits for it. */
@NeedsCompiler
class ForwardedChangeTest {
  private static final String TOPIC = "events";

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = {"TOWLINE", "STOCK_4_4"})
  void resendsAChangeOnlyIfItHadNoEffect(Distribution controllers) throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(3, controllers)
                .addBrokers(1, Distribution.TOWLINE)
                .setProperty("broker.session.timeout.ms", "60000")
                .format();
        var network = new ProxyNetwork(cluster)) {
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();
      Node broker = cluster.getBrokers().getFirst();
      assertThat(createTopic(broker)).isEqualTo(ErrorCode.NONE);

      verifyCommittedDeletionIsNotResent(cluster, network, broker);
      if (!controllers.isStock()) {
        verifyDelayedCopyIsRefused(cluster);
        verifySupersededConnectionIsClosed(cluster.findLeader());
      }
      verifyUndeliveredDeletionIsResent(cluster, network, broker);
      if (!controllers.isStock()) {
        verifySupersededCreationIsDiscarded(cluster, network, broker);
      } else {
        // Expected to fail: journal/decisions/controller/envelope-order.md
        Node leader = cluster.findLeader();
        assertThatThrownBy(() -> verifySupersededConnectionIsClosed(leader))
            .hasMessageContaining("Expecting code to raise a throwable");
      }
    }
  }

  @Test
  void abandonedDeletionDoesNotFollowLaterChanges() throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, Distribution.TOWLINE)
                .addBrokers(1, Distribution.TOWLINE)
                .format();
        var network = new ProxyNetwork(cluster)) {
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();
      Node broker = cluster.getBrokers().getFirst();
      Node leader = cluster.findLeader();
      assertThat(createTopic(broker)).isEqualTo(ErrorCode.NONE);
      var envelopes =
          new Impairment(
              Set.of(new Link(broker, leader)), Optional.empty(), Optional.of(ApiKey.ENVELOPE));
      network.addImpairment(envelopes);
      var deletion = new DeleteTopicsRequest(List.of(), List.of(TOPIC), 60_000);
      try (var client = new WireConnection(broker)) {
        var frame = new WireWriter();
        Api.forRequest(deletion).writeRequest(frame, (short) 5, 1, "client", deletion);
        client.writeFrame(frame.toBuffer());
        // No response shows that the proxy has the Envelope, or later that it has delivered it.
        Waits.sleep(Duration.ofMillis(500));
      }
      assertThat(deleteTopic(leader).get()).isEqualTo(ErrorCode.NONE);
      cluster.waitUntil("the second creation", () -> createTopic(leader) == ErrorCode.NONE);
      network.removeImpairment(envelopes);
      Waits.sleep(Duration.ofSeconds(1));
      assertThat(createTopic(leader)).isEqualTo(ErrorCode.TOPIC_ALREADY_EXISTS);

      // This copy, with broker offset 1, arrives without the end of its connection.
      String clientId =
          EpochFence.formatOrderedClientId(101, (int) cluster.describeQuorum().leaderEpoch());
      try (var connection = new WireConnection(leader)) {
        assertThat(sendEnvelope(connection, clientId, deletion))
            .isEqualTo(ErrorCode.NOT_CONTROLLER);
      }
      assertThat(createTopic(broker)).isEqualTo(ErrorCode.TOPIC_ALREADY_EXISTS);
    }
  }

  /** The controller reads the request together with the end of its connection. */
  @Test
  void dropsAConflictingChangeThatADirectClientHasAbandoned() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .disableBrokerTimeouts()
            .start()) {
      Node leader = cluster.findLeader();
      assertThat(createTopic(leader)).isEqualTo(ErrorCode.NONE);
      var deletion = new DeleteTopicsRequest(List.of(), List.of(TOPIC), 60_000);
      leader.pause();
      try (var client = new WireConnection(leader)) {
        var frame = new WireWriter();
        Api.forRequest(deletion).writeRequest(frame, (short) 5, 1, "client", deletion);
        client.writeFrame(frame.toBuffer());
      } finally {
        leader.resume();
      }
      // No response shows that the controller has read the request.
      Waits.sleep(Duration.ofSeconds(1));

      assertThat(createTopic(leader)).isEqualTo(ErrorCode.TOPIC_ALREADY_EXISTS);
      assertThat(deleteTopic(leader).get()).isEqualTo(ErrorCode.NONE);
    }
  }

  /** An Envelope that was sent in one epoch reaches a controller that leads a later one. */
  private static void verifyDelayedCopyIsRefused(Cluster cluster) throws IOException {
    var deletion = new DeleteTopicsRequest(List.of(), List.of(TOPIC), 60_000);
    String clientId = "towline-broker-101-epoch-" + (cluster.describeQuorum().leaderEpoch() - 1);
    try (var connection = new WireConnection(cluster.findLeader())) {
      assertThat(sendEnvelope(connection, clientId, deletion)).isEqualTo(ErrorCode.NOT_CONTROLLER);
    }
  }

  /** A stock broker's Envelope arrives after that broker has forwarded on a later connection. */
  private static void verifySupersededConnectionIsClosed(Node leader) throws IOException {
    var deletion = new DeleteTopicsRequest(List.of(), List.of(TOPIC), 60_000);
    var otherChange = new DeleteTopicsRequest(List.of(), List.of("other"), 60_000);
    try (var first = new WireConnection(leader)) {
      assertThat(sendEnvelope(first, "102", otherChange)).isEqualTo(ErrorCode.NONE);
      // Connections are ordered by the millisecond.
      Waits.sleep(Duration.ofMillis(2));
      try (var second = new WireConnection(leader)) {
        assertThat(sendEnvelope(second, "102", otherChange)).isEqualTo(ErrorCode.NONE);
      }
      assertThatThrownBy(() -> sendEnvelope(first, "102", deletion))
          .isInstanceOf(IOException.class);
    }
    assertThat(createTopic(leader)).isEqualTo(ErrorCode.TOPIC_ALREADY_EXISTS);
  }

  /** A stock broker forwards on a later connection while the controller defers its CreateTopics. */
  private static void verifySupersededCreationIsDiscarded(
      Cluster cluster, ProxyNetwork network, Node broker) throws Exception {
    Node leader = cluster.findLeader();
    Impairment heartbeats = holdBytes(network, new Link(broker, leader));
    assertThat(deleteTopic(leader).get()).isEqualTo(ErrorCode.NONE);
    try (var first = new WireConnection(leader)) {
      var creation = new FutureTask<>(() -> sendEnvelope(first, "102", buildCreation()));
      Thread.ofVirtual().start(creation);
      // No response shows the deferral. If the Envelope arrives later, its connection is closed.
      Waits.sleep(Duration.ofMillis(500));
      try (var second = new WireConnection(leader)) {
        var otherChange = new DeleteTopicsRequest(List.of(), List.of("other"), 60_000);
        assertThat(sendEnvelope(second, "102", otherChange)).isEqualTo(ErrorCode.NONE);
      }
      network.removeImpairment(heartbeats);
      cluster.waitUntil("the end of the deferred request", creation::isDone);
    }
    assertThat(createTopic(leader)).isEqualTo(ErrorCode.NONE);
  }

  private static <R extends Response> ErrorCode sendEnvelope(
      WireConnection connection, String clientId, Request<R> change) throws IOException {
    var content = new WireWriter();
    Api.forRequest(change).writeRequest(content, (short) 5, 1, "client", change);
    EnvelopeRequest envelope =
        Envelopes.wrap(
            content.toBuffer(),
            new Caller(Principal.ANONYMOUS, InetAddress.getLoopbackAddress(), Authorizer.DISABLED));
    var api = Api.forRequest(envelope);
    var frame = new WireWriter();
    api.writeRequest(frame, (short) 0, 1, clientId, envelope);
    connection.writeFrame(frame.toBuffer());
    var reader = new WireReader(connection.readFrame());
    api.readResponseHeader(reader, (short) 0);
    return ErrorCode.forCode(api.responseCodec().read(reader, (short) 0).errorCode());
  }

  /** The response is held while another client creates the topic again. */
  private static void verifyCommittedDeletionIsNotResent(
      Cluster cluster, ProxyNetwork network, Node broker) throws Exception {
    Node leader = cluster.findLeader();
    Impairment responses = holdBytes(network, new Link(leader, broker));
    Future<ErrorCode> deletion = deleteTopic(broker);
    // Towline reuses no name before the broker knows of its deletion. A resend then finds no topic.
    boolean isRecreated = leader.getDistribution().isStock();
    // An earlier creation would conflict with the deletion, whose refusal the proxy would hold.
    var validation = new CreateTopicsRequest(buildCreation().topics(), 60_000, true);
    cluster.waitUntil(
        "the deletion",
        () ->
            isRecreated
                ? createTopic(leader) == ErrorCode.NONE
                : sendCreation(leader, validation) != ErrorCode.TOPIC_ALREADY_EXISTS);
    leader.kill();
    network.closeListeners(leader);
    ErrorCode deletionError = deletion.get();
    assertThat(createTopic(broker))
        .isEqualTo(isRecreated ? ErrorCode.TOPIC_ALREADY_EXISTS : ErrorCode.NONE);
    assertThat(deletionError).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);
    network.removeImpairment(responses);
    network.openListeners(leader);
    leader.start();
    cluster.waitUntilCaughtUp();
  }

  private static void verifyUndeliveredDeletionIsResent(
      Cluster cluster, ProxyNetwork network, Node broker) throws Exception {
    Node leader = cluster.findLeader();
    // This leaves a connection open, to which the deletion is then written.
    assertThat(createTopic(broker)).isEqualTo(ErrorCode.TOPIC_ALREADY_EXISTS);
    holdBytes(network, new Link(broker, leader));
    Future<ErrorCode> deletion = deleteTopic(broker);
    Waits.sleep(Duration.ofMillis(300));
    leader.kill();
    network.closeListeners(leader);
    assertThat(deletion.get()).isEqualTo(ErrorCode.NONE);
    assertThat(createTopic(broker)).isEqualTo(ErrorCode.NONE);
  }

  private static ErrorCode createTopic(Node node) throws IOException {
    return sendCreation(node, buildCreation());
  }

  private static ErrorCode sendCreation(Node node, CreateTopicsRequest request) throws IOException {
    try (var connection = new WireConnection(node)) {
      return ErrorCode.forCode(connection.send(request, 7).topics().getFirst().errorCode());
    }
  }

  private static CreateTopicsRequest buildCreation() {
    var topic = new CreateTopicsRequest.Topic(TOPIC, 1, (short) 1, List.of(), List.of());
    return new CreateTopicsRequest(List.of(topic), 60_000, false);
  }

  private static Impairment holdBytes(ProxyNetwork network, Link link) {
    var impairment = new Impairment(Set.of(link), Optional.empty());
    network.addImpairment(impairment);
    return impairment;
  }

  private static Future<ErrorCode> deleteTopic(Node broker) {
    var task =
        new FutureTask<>(() -> {
          try (var connection = new WireConnection(broker)) {
            var request = new DeleteTopicsRequest(List.of(), List.of(TOPIC), 60_000);
            return ErrorCode.forCode(
                connection.send(request, 5).responses().getFirst().errorCode());
          }
        });
    Thread.startVirtualThread(task);
    return task;
  }
}
