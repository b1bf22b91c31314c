package io.towline.simulator.dataplane;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.BrokerIds;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.DirectoryIds;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.Partition;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.node.ControllerChannel;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.Api;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.message.cluster.AllocateProducerIdsRequest;
import io.towline.protocol.message.cluster.AllocateProducerIdsResponse;
import io.towline.protocol.message.cluster.AllocateProducerIdsResponseCodec;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.cluster.AlterPartitionResponse;
import io.towline.protocol.message.cluster.AlterPartitionResponseCodec;
import io.towline.protocol.message.cluster.AssignReplicasToDirsRequest;
import io.towline.protocol.message.cluster.AssignReplicasToDirsResponse;
import io.towline.protocol.message.cluster.AssignReplicasToDirsResponseCodec;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.PartitionChangeRecordBuilder;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.RegisteredEndpoint;
import io.towline.protocol.metadata.TopicRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Brokers 1 to 3 and one topic. The test writes the metadata, except for ISR proposals. */
final class ScriptedCluster {
  static final String TOPIC = "shipments";
  static final int MAX_LAG_MS = 2_000;
  static final int PRODUCE_TIMEOUT_MS = 10_000;
  static final int FETCH_TIMEOUT_MS = 600;

  /** Long enough for any exchange that waits for no timeout. */
  static final int EXCHANGE_MS = 50;

  /** By broker id, the rack that replaces {@code rack-ID} from that broker's next start on. */
  final Map<Integer, String> racks = new HashMap<>();

  final ScriptedController controller = new ScriptedController();
  private final List<ScriptedBroker> brokers;
  private final MetadataImageBuilder metadata = MetadataImage.EMPTY.toBuilder();
  private Uuid topicId = Uuid.ZERO;
  private long nextBrokerEpoch = 1;

  Consumer<AlterPartitionRequest> alterPartitionListener = _ -> {};

  ScriptedCluster(int directoryCount) throws IOException {
    this(directoryCount, Map.of());
  }

  ScriptedCluster(int directoryCount, Map<String, String> brokerProperties) throws IOException {
    brokers =
        IntStream.rangeClosed(1, 3)
            .mapToObj(id -> new ScriptedBroker(this, id, directoryCount, brokerProperties))
            .toList();
    metadata.replay(new FeatureLevelRecord("metadata.version", MetadataVersion.LATEST.level()));
    for (ScriptedBroker broker : brokers) {
      start(broker.id);
    }
  }

  /** Returns a cluster whose topic has {@code partitionCount} partitions, all led by broker 1. */
  static ScriptedCluster createWithTopic(int partitionCount) throws IOException {
    var cluster = new ScriptedCluster(1);
    cluster.createTopic(partitionCount, 1, 2, 3);
    return cluster;
  }

  ScriptedBroker getBroker(int id) {
    return brokers.get(id - 1);
  }

  Uuid getTopicId() {
    return topicId;
  }

  Partition getPartition() {
    return requireNonNull(metadata.getPartition(topicId, 0));
  }

  void start(int id) throws IOException {
    ScriptedBroker broker = getBroker(id);
    long epoch = nextBrokerEpoch++;
    broker.start(epoch);
    // A restarted broker first replays metadata that predates its registration.
    broker.getPlane().applyMetadata(metadata.build());
    applyRecord(
        new RegisterBrokerRecordBuilder()
            .setBrokerId(id)
            .setBrokerEpoch(epoch)
            .setRack(racks.getOrDefault(id, "rack-" + id))
            .setIncarnationId(IncarnationIds.generateWithLeases(new Random(epoch)))
            .setFeatures(PeerCapabilities.listBrokerFeatures())
            .setFenced(false)
            .setEndPoints(
                List.of(
                    new RegisteredEndpoint(
                        ScriptedBroker.LISTENER, "broker-" + id, 9092, (short) 0)))
            .setLogDirs(
                IntStream.range(0, broker.paths.size()).mapToObj(broker::getDirectoryId).toList())
            .build());
  }

  /** Replaces the registration of broker {@code id} by one without Towline's incarnation id. */
  void registerAsStock(int id) {
    applyRecord(
        new RegisterBrokerRecordBuilder()
            .setBrokerId(id)
            .setBrokerEpoch(getBroker(id).getPlane().getReplicas().getBroker().getEpoch())
            .setFenced(false)
            .build());
  }

  void createTopic(int partitionCount, int... replicas) {
    topicId = new Uuid(1, topicId.low() + 1);
    metadata.replay(new TopicRecord(TOPIC, topicId));
    for (int index = 0; index < partitionCount; index++) {
      metadata.replay(
          new PartitionRecordBuilder()
              .setTopicId(topicId)
              .setPartitionId(index)
              .setReplicas(replicas)
              .setIsr(replicas)
              .setLeader(replicas[0])
              .setLeaderEpoch(0)
              .setPartitionEpoch(0)
              .setDirectories(Collections.nCopies(replicas.length, DirectoryIds.UNASSIGNED))
              .build());
    }
    publishImage();
    runFor(EXCHANGE_MS);
  }

  PartitionChangeRecordBuilder buildChange() {
    return new PartitionChangeRecordBuilder().setTopicId(topicId).setPartitionId(0);
  }

  void electLeader(int leaderId, int... isr) {
    applyRecord(buildChange().setLeader(leaderId).setIsr(isr).build());
  }

  /** Removes the stopped broker 2 from the ISR, and starts it. */
  void restartSecondBroker(boolean erasesDisk) throws IOException {
    if (erasesDisk) {
      getBroker(2).disk.erase(getBroker(2).paths.getFirst());
    }
    electLeader(1, 1, 3);
    start(2);
  }

  void electLeaderOnceInSync(int brokerId) {
    runFor(5 * MAX_LAG_MS);
    assertThat(getPartition().isr()).hasSize(3);
    electLeader(brokerId, 1, 2, 3);
    runFor(EXCHANGE_MS);
  }

  /** Lets a log that lacks segments lead. */
  void allowUncleanElections() {
    setTopicConfig("unclean.leader.election.enable", "true");
  }

  void setTopicConfig(String key, String value) {
    applyRecord(new ConfigRecord(ConfigResource.TOPIC, TOPIC, key, value));
  }

  void applyRecord(MetadataRecord record) {
    metadata.replay(record);
    publishImage();
  }

  /** Publishes the state after {@code record} as that of a snapshot. */
  void applyThroughSnapshot(MetadataRecord record) {
    metadata.replay(record);
    metadata.setSnapshotEndOffset(metadata.endOffset());
    publishImage();
  }

  void publishImage() {
    MetadataImage image = metadata.build();
    brokers.stream()
        .filter(broker -> broker.isRunning() && !broker.isMetadataDelayed)
        .forEach(broker -> broker.getPlane().applyMetadata(image));
  }

  void runFor(int durationMs) {
    try {
      for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
        for (ScriptedBroker broker : brokers) {
          if (broker.isRunning()) {
            broker.tick();
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the result, which must arrive without any timeout's passing. */
  <T> T awaitResponse(CompletableFuture<T> future) {
    runFor(EXCHANGE_MS);
    assertThat(future).isDone();
    return future.join();
  }

  /** Writes {@code value} to partition 0 with {@code acks=all} and returns its offset. */
  long writeAndCommit(String value) {
    return writeAndCommit(Batches.createBatch(value));
  }

  long writeAndCommit(ByteBuffer batch) {
    ProduceResponse.Partition result =
        awaitResponse(getBroker(getPartition().leader()).produce(-1, batch));
    assertThat(ErrorCode.forCode(result.errorCode())).isEqualTo(ErrorCode.NONE);
    return result.baseOffset();
  }

  ErrorCode awaitError(CompletableFuture<ProduceResponse.Partition> future) {
    return ErrorCode.forCode(awaitResponse(future).errorCode());
  }

  /** Reads partition 0 from {@code offset} as a consumer. */
  FetchResponse.Partition fetchAsConsumer(int brokerId, long offset) {
    FetchRequest request = Batches.buildFetch(topicId, Batches.createPosition(0, offset)).build();
    return awaitResponse(getBroker(brokerId).fetch(request, ScriptedBroker.CALLER))
        .responses()
        .getFirst()
        .partitions()
        .getFirst();
  }

  /** Commits every ISR proposal whose epochs are current, and every directory assignment. */
  final class ScriptedController implements ControllerChannel {
    boolean isUnreachable;

    /** Like a stock controller, it then writes no record for an unchanged ISR. */
    boolean isStock;

    /** Like a deposed stock controller, it then commits nothing and supports every probe. */
    boolean isDeposed;

    /** A proposal with this member gets INELIGIBLE_REPLICA. */
    int ineligibleBrokerId = -1;

    /** Selects the requests that fail as if the controller were unreachable. */
    Predicate<AlterPartitionRequest> failsRequest = _ -> false;

    @Override
    public <R extends Response> CompletableFuture<R> send(
        Request<R> request, Predicate<R> isNotController, int timeoutMs, Runnable retryListener) {
      if (isUnreachable
          || (request instanceof AlterPartitionRequest proposals
              ? failsRequest.test(proposals)
              : isDeposed)) {
        return CompletableFuture.failedFuture(new IOException("No controller"));
      }
      ByteBuffer response =
          request instanceof AllocateProducerIdsRequest
              ? AllocateProducerIdsResponseCodec.INSTANCE.encode(
                  new AllocateProducerIdsResponse(0, ErrorCode.NONE.code(), 0, 1_000), (short) 0)
              : request instanceof AlterPartitionRequest alter
                  ? AlterPartitionResponseCodec.INSTANCE.encode(alterPartitions(alter), (short) 3)
                  : AssignReplicasToDirsResponseCodec.INSTANCE.encode(
                      assignDirectories((AssignReplicasToDirsRequest) request), (short) 0);
      publishImage();
      Api<?, R> api = Api.forRequest(request);
      return CompletableFuture.completedFuture(
          api.responseCodec().decode(response, api.maxVersion()));
    }

    @Override
    public void close() {}

    private AlterPartitionResponse alterPartitions(AlterPartitionRequest request) {
      alterPartitionListener.accept(request);
      var results = new ArrayList<AlterPartitionResponse.Partition>();
      for (AlterPartitionRequest.Partition proposal : request.topics().getFirst().partitions()) {
        int index = proposal.partitionIndex();
        boolean isCurrent =
            requireNonNull(metadata.getPartition(topicId, index)).partitionEpoch()
                == proposal.partitionEpoch();
        boolean isEligible = !BrokerIds.contains(proposal.newIsr(), ineligibleBrokerId);
        boolean isIgnored =
            isStock
                && Arrays.equals(
                    proposal.newIsr(), requireNonNull(metadata.getPartition(topicId, index)).isr());
        if (isCurrent && isEligible && !isIgnored) {
          metadata.replay(buildChange().setPartitionId(index).setIsr(proposal.newIsr()).build());
        }
        Partition state = requireNonNull(metadata.getPartition(topicId, index));
        ErrorCode error = isCurrent ? ErrorCode.NONE : ErrorCode.INVALID_UPDATE_VERSION;
        if (isCurrent && !isEligible) {
          error = ErrorCode.INELIGIBLE_REPLICA;
        } else if (proposal.leaderEpoch() < state.leaderEpoch() && !isDeposed) {
          error = ErrorCode.FENCED_LEADER_EPOCH;
        }
        results.add(
            new AlterPartitionResponse.Partition(
                index,
                error.code(),
                state.leader(),
                state.leaderEpoch(),
                state.isr(),
                (byte) 0,
                state.partitionEpoch()));
      }
      return new AlterPartitionResponse(
          0, ErrorCode.NONE.code(), List.of(new AlterPartitionResponse.Topic(topicId, results)));
    }

    private AssignReplicasToDirsResponse assignDirectories(AssignReplicasToDirsRequest request) {
      for (AssignReplicasToDirsRequest.Directory directory : request.directories()) {
        for (AssignReplicasToDirsRequest.Partition replica :
            directory.topics().getFirst().partitions()) {
          Partition state =
              requireNonNull(metadata.getPartition(topicId, replica.partitionIndex()));
          var directoryIds = new ArrayList<>(state.directories());
          directoryIds.set(BrokerIds.indexOf(state.replicas(), request.brokerId()), directory.id());
          metadata.replay(
              buildChange()
                  .setPartitionId(replica.partitionIndex())
                  .setDirectories(directoryIds)
                  .build());
        }
      }
      return new AssignReplicasToDirsResponse(0, ErrorCode.NONE.code(), List.of());
    }
  }
}
