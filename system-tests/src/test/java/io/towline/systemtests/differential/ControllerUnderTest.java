package io.towline.systemtests.differential;

import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.log.BatchReplay;
import io.towline.metadata.log.ImageRecords;
import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.network.Envelopes;
import io.towline.protocol.Api;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Principal;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.protocol.message.admin.CreateDelegationTokenResponse;
import io.towline.protocol.message.admin.DescribeConfigsRequest;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.message.cluster.AllocateProducerIdsRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import io.towline.protocol.message.common.EnvelopeResponse;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.PartitionRecord;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

/** A quorum of one controller, a connection to it, and the replay of its log file. */
final class ControllerUnderTest implements AutoCloseable {
  static final String SUPER_USER = "admin";

  private static final int READ_BYTES = 1 << 20;

  private final Cluster cluster;
  private final Node node;
  private final Map<Uuid, String> topicNames = new HashMap<>();
  private final List<byte[]> tokenHmacs = new ArrayList<>();
  private final Set<Integer> shutDownBrokerIds = new HashSet<>();
  private final ByteBuffer readBuffer = ByteBuffer.allocate(READ_BYTES);
  private WireConnection connection;
  private MetadataImage image = MetadataImage.EMPTY;
  private Path segment;
  private long segmentPosition;
  private int markerValue = 100;

  ControllerUnderTest(Path directory, Distribution distribution, MetadataVersion version)
      throws IOException {
    cluster =
        new ClusterBuilder(directory)
            .addControllers(1, distribution)
            .addFormatArguments("--release-version", version.toString())
            // Leases never end by themselves, so the outcome does not depend on timing.
            .setProperty("broker.session.timeout.ms", "3600000")
            .setProperty("broker.heartbeat.interval.ms", "600000")
            .setProperty("auto.leader.rebalance.enable", "false")
            .setProperty("unclean.leader.election.interval.ms", "3600000")
            .setProperty("controller.quorum.append.linger.ms", "0")
            .setProperty("metadata.log.max.record.bytes.between.snapshots", "8192")
            .setProperty(
                "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer")
            .setProperty("super.users", "User:ANONYMOUS;User:" + SUPER_USER)
            .setProperty("delegation.token.secret.key", "test-secret")
            // The documented safe defaults are set to the same values on both.
            .setProperty("min.insync.replicas", "2")
            .setProperty("default.replication.factor", "1")
            .setProperty("towline.controller.elect.last.known.leader", "true")
            .setProperty("towline.controller.fast.fencing.enable", "false")
            .format();
    node = cluster.getControllers().getFirst();
    start(distribution);
  }

  Node getNode() {
    return node;
  }

  String getClusterId() {
    return cluster.getClusterId();
  }

  MetadataImage getImage() {
    return image;
  }

  List<byte[]> getTokenHmacs() {
    return tokenHmacs;
  }

  /** Returns whether the broker has completed a shutdown since the controller started. */
  boolean hasShutDown(int brokerId) {
    return shutDownBrokerIds.contains(brokerId);
  }

  /** Sends {@code call}, catches up with the log, and returns the response. */
  Response execute(Call call) throws IOException {
    Response response =
        call.user() == null
            ? connection.send(call.request(), call.version())
            : forward(call.request(), call.version(), call.user());
    if (response instanceof CreateDelegationTokenResponse token && token.errorCode() == 0) {
      tokenHmacs.add(token.hmac());
    }
    if (response instanceof BrokerHeartbeatResponse heartbeat && heartbeat.shouldShutDown()) {
      shutDownBrokerIds.add(((BrokerHeartbeatRequest) call.request()).brokerId());
    }
    readLog();
    return response;
  }

  String formatValue(Object value) {
    return CanonicalText.createMasking(topicNames).print(value);
  }

  /**
   * Returns the state without this controller's registration, which holds its own port.
   *
   * @param isOmitted selects further partitions to omit, by topic name and index
   */
  List<String> printState(BiPredicate<String, Integer> isOmitted) {
    List<MetadataRecord> records = new ArrayList<>(ImageRecords.list(image));
    records.removeIf(record ->
        record instanceof RegisterControllerRecord controller
            && controller.controllerId() == node.getId());
    records.removeIf(record ->
        record instanceof PartitionRecord partition
            && isOmitted.test(topicNames.get(partition.topicId()), partition.partitionId()));
    return CanonicalText.createMasking(topicNames).printEach(records);
  }

  /** Waits for this controller's registration, if the metadata version has such records. */
  void waitUntilRegistered() {
    cluster.waitUntil(
        "the controller's registration",
        () -> {
          readLog();
          return !image.metadataVersion().supportsControllerRegistration()
              || image.cluster().controllers().get(node.getId()) != null;
        });
  }

  /**
   * Waits until every earlier change is visible to local reads and to the authorizer. Stock
   * publishes after it answers, and to one consumer after another, hence the second marker.
   */
  void waitUntilPublished() throws IOException {
    for (int round = 0; round < 2; round++) {
      String value = Integer.toString(++markerValue);
      var operation =
          new IncrementalAlterConfigsRequest.Operation(
              "interval.ms", IncrementalAlterConfigsRequest.SET, value);
      connection.send(
          new IncrementalAlterConfigsRequest(
              List.of(
                  new IncrementalAlterConfigsRequest.Resource(
                      ConfigResource.CLIENT_METRICS, "marker", List.of(operation))),
              false),
          1);
      var query =
          new DescribeConfigsRequest(
              List.of(
                  new DescribeConfigsRequest.Resource(
                      ConfigResource.CLIENT_METRICS, "marker", List.of("interval.ms"))),
              false,
              false);
      cluster.waitUntil(
          "marker " + value,
          () ->
              value.equals(
                  connection.send(query, 4).results().getFirst().configs().getFirst().value()));
    }
    readLog();
  }

  /** Starts {@code distribution} in place. The new leader grants fenced brokers no lease. */
  void restart(Distribution distribution) throws IOException {
    connection.close();
    if (node.isStarted()) {
      node.kill();
    }
    shutDownBrokerIds.clear();
    start(distribution);
  }

  @Override
  public void close() throws IOException {
    connection.close();
    cluster.close();
  }

  private void start(Distribution distribution) throws IOException {
    node.start(distribution);
    connection = Waits.retryUntilSuccess("a connection to " + node, () -> new WireConnection(node));
    // Stock's admin client cannot reach a controller below metadata.version 15.
    var probe = new AllocateProducerIdsRequest(-1, -1);
    cluster.waitUntil(
        "an active controller",
        () -> connection.send(probe, 0).errorCode() == ErrorCode.STALE_BROKER_EPOCH.code());
    waitUntilPublished();
  }

  private <R extends Response> Response forward(Request<R> request, int version, String user)
      throws IOException {
    Api<Request<R>, R> api = Api.forRequest(request);
    var frame = new WireWriter();
    api.writeRequest(frame, (short) version, 1, "forwarded", request);
    var caller =
        new Caller(
            new Principal("User", user, false),
            InetAddress.getLoopbackAddress(),
            Authorizer.DISABLED);
    EnvelopeResponse envelope = connection.send(Envelopes.wrap(frame.toBuffer(), caller), 0);
    if (envelope.errorCode() != 0) {
      return envelope;
    }
    var reader = new WireReader(ByteBuffer.wrap(envelope.responseData()));
    api.readResponseHeader(reader, (short) version);
    return api.responseCodec().read(reader, (short) version);
  }

  /** Replays the new batches. With one voter, whatever is in the file will commit. */
  private void readLog() throws IOException {
    MetadataImageBuilder builder = image.toBuilder();
    for (Path file : node.listMetadataFiles(".log")) {
      if (Node.parseOffset(file) == builder.endOffset()) {
        segment = file;
        segmentPosition = 0;
      }
      if (!file.equals(segment)) {
        continue;
      }
      try (var channel = FileChannel.open(file)) {
        channel.read(readBuffer.clear(), segmentPosition);
      }
      for (RecordBatch batch : splitWrittenBatches(readBuffer.flip())) {
        BatchReplay.replayLogBatch(builder, batch);
        segmentPosition += batch.sizeBytes();
        builder.getTopics().forEach(topic -> topicNames.put(topic.id(), topic.name()));
      }
    }
    image = builder.build();
  }

  /** Returns the batches before preallocated space or a write in progress. */
  static List<RecordBatch> splitWrittenBatches(ByteBuffer bytes) {
    List<RecordBatch> batches = new ArrayList<>();
    int index = 0;
    while (bytes.limit() - index >= RecordBatch.HEADER_BYTES
        && bytes.getInt(index + RecordBatch.LENGTH_INDEX) > 0
        && RecordBatch.wrap(bytes, index).isValid()) {
      batches.add(RecordBatch.wrap(bytes, index));
      index += batches.getLast().sizeBytes();
    }
    return batches;
  }
}
