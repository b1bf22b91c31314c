package io.towline.controller;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.controller.balance.BalanceSettings;
import io.towline.controller.balance.load.BackgroundWork;
import io.towline.controller.comparison.LogComparisons;
import io.towline.controller.engine.RequestOperation;
import io.towline.controller.engine.Task;
import io.towline.controller.operation.Instants;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.metadata.config.HandoverRequests;
import io.towline.metadata.feature.Feature;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.log.BatchReplay;
import io.towline.metadata.log.BootstrapRecords;
import io.towline.metadata.log.ImageRecords;
import io.towline.metadata.log.MetadataBatchBuilder;
import io.towline.metadata.log.RecordFraming;
import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.network.Endpoint;
import io.towline.network.SecurityProtocol;
import io.towline.protocol.Api;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Principal;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.BrokerCondition;
import io.towline.protocol.extension.FullDirectories;
import io.towline.protocol.extension.HandoverApproval;
import io.towline.protocol.extension.SuspicionExemption;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequestBuilder;
import io.towline.protocol.message.cluster.BrokerRegistrationRequest;
import io.towline.protocol.message.cluster.BrokerRegistrationRequestBuilder;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.NoOpRecord;
import io.towline.protocol.metadata.RegisteredEndpoint;
import io.towline.protocol.record.RecordBatch;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * An active controller on a manual log and clock. Its image is an independent replay of the
 * committed bytes, and each commit checks that the engine's own image agrees.
 */
public final class ControllerFixture {
  public static final String CLUSTER_ID = "dG93bGluZS10ZXN0LWlkcw";
  public static final int NODE_ID = 1000;
  private static final Endpoint LISTENER =
      new Endpoint("CONTROLLER", "localhost", 9093, SecurityProtocol.PLAINTEXT);

  public final ManualLog log = new ManualLog();
  public final ScriptedLogs brokerLogs = new ScriptedLogs();
  public final ControllerCore core;
  private final ArrayDeque<Optional<MetadataImage>> pendingImages = new ArrayDeque<>();
  private final List<List<MetadataRecord>> committedBatches = new ArrayList<>();
  private final RandomGenerator random = new SplittableRandom(7);
  private MetadataImage image = MetadataImage.EMPTY;
  private Authorizer authorizer = Authorizer.DISABLED;
  private String clientId = "test";
  private long nowMs = 1_000_000;
  private long wallClockMs = 1_700_000_000_000L;
  private int epoch;

  /** What the heartbeats of {@link #beginHeartbeat} report, by broker id. */
  public final Map<Integer, BrokerCondition> conditions = new HashMap<>();

  /** What each broker's heartbeats report besides its condition. */
  public final Map<Integer, SuspicionExemption> exemptions = new HashMap<>();

  /** What each broker's heartbeats report as full. */
  public final Map<Integer, FullDirectories> fullDirectories = new HashMap<>();

  /** The brokers whose heartbeats approve no handover request. */
  public final Set<Integer> backlogBrokerIds = new HashSet<>();

  public ControllerFixture() {
    this(MetadataVersion.LATEST, Map.of());
  }

  public ControllerFixture(MetadataVersion version, Map<String, String> settings) {
    var config =
        new Config("test.properties", Map.of("node.id", Integer.toString(NODE_ID)))
            .withOverrides(Map.of(BalanceSettings.ENABLE_AT_BOOTSTRAP.name(), "false"))
            .withOverrides(settings);
    ByteBuffer bootstrap =
        MetadataBatchBuilder.encode(
            BootstrapRecords.create(version, Map.of(), List.of()), version, 0);
    core =
        new ControllerCore(
            config,
            CLUSTER_ID,
            new QuorumAccess(
                log,
                (_, pending) -> pendingImages.add(Optional.ofNullable(pending)),
                bootstrap::duplicate,
                () -> 0),
            brokerLogs,
            BackgroundWork.INLINE,
            random);
    startNewEpoch();
  }

  /** Returns the committed state. */
  public MetadataImage getImage() {
    return image;
  }

  public void setClientId(String nextClientId) {
    clientId = nextClientId;
  }

  public void setAuthorizer(Authorizer nextAuthorizer) {
    authorizer = nextAuthorizer;
  }

  /** Returns the batches that have committed since the last call. */
  public List<List<MetadataRecord>> takeBatches() {
    var batches = List.copyOf(committedBatches);
    committedBatches.clear();
    return batches;
  }

  /** Returns the records, except NoOps, that have committed since the last call. */
  public List<MetadataRecord> takeRecords() {
    return takeBatches().stream()
        .flatMap(List::stream)
        .filter(record -> !(record instanceof NoOpRecord))
        .toList();
  }

  /** Ends the leadership and discards the uncommitted batches. */
  public void loseLeadership() {
    resignLeadership();
    log.uncommittedBatches.clear();
    pendingImages.clear();
    core.getEngine().handleBatchLoss(epoch);
  }

  /** Ends the leadership while the uncommitted batches can still commit. */
  public void resignLeadership() {
    core.handleLeaderChange(-1, epoch, image, getTime());
  }

  /** Leads the next epoch after another leader has committed {@code inheritedRecords}. */
  public void startNewEpoch(MetadataRecord... inheritedRecords) {
    loseLeadership();
    MetadataImageBuilder builder = image.toBuilder();
    Arrays.stream(inheritedRecords).forEach(builder::replay);
    image = builder.build();
    commitControlRecord();
    core.handleLeaderChange(NODE_ID, ++epoch, image, getTime());
    runUntilIdle();
  }

  /** Uses up one offset, as a change of the voters does. */
  public void commitControlRecord() {
    image = image.withEndOffset(image.endOffset() + 1);
  }

  /** Commits the oldest appended batch. */
  public void commitBatch() {
    ByteBuffer bytes = log.uncommittedBatches.remove();
    RecordBatch batch = RecordBatch.wrap(bytes);
    batch.setBaseOffset(image.endOffset());
    MetadataImageBuilder builder = image.toBuilder();
    BatchReplay.replayLogBatch(builder, batch);
    image = builder.build();
    committedBatches.add(RecordFraming.readBatches(bytes));
    pendingImages
        .remove()
        .ifPresent(pending -> assertThat(encodeState(pending)).isEqualTo(encodeState(image)));
    core.getEngine().handleBatchCommit(epoch, batch.endOffset(), nowMs);
  }

  /** Executes what is queued, without committing it. */
  public void poll() {
    long nextPollMs;
    do {
      nextPollMs = core.getEngine().poll(getTime());
    } while (nextPollMs <= nowMs);
  }

  public void runUntilIdle() {
    for (poll(); !log.uncommittedBatches.isEmpty(); poll()) {
      commitBatch();
    }
  }

  /** Lets time pass while the controller thread does not run. */
  public void pause(long durationMs) {
    nowMs += durationMs;
    wallClockMs += durationMs;
  }

  public void shiftWallClock(long durationMs) {
    wallClockMs += durationMs;
  }

  /** Runs for {@code durationMs}, with heartbeats from {@code liveBrokerIds}. */
  public void runFor(long durationMs, int... liveBrokerIds) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
      pause(100);
      Arrays.stream(liveBrokerIds).forEach(brokerId -> call(beginHeartbeat(brokerId).build()));
      runUntilIdle();
    }
  }

  /** Queues {@code request} for {@code handler}. */
  public <Q extends Request<R>, R extends Response> CompletableFuture<R> submit(
      RequestHandler<Q, R> handler, Request<R> request, int version) {
    var future = new CompletableFuture<R>();
    var context =
        new RequestContext(
            new Caller(Principal.ANONYMOUS, InetAddress.getLoopbackAddress(), authorizer),
            (short) version,
            clientId,
            LISTENER,
            false);
    Q typedRequest = handler.getRequestType().cast(request);
    handler.handleArrival(typedRequest, context, nowMs);
    core.getEngine()
        .submit(
            new RequestOperation<>(
                handler, typedRequest, context, (response, _) -> future.complete(response)),
            nowMs);
    return future;
  }

  public <R extends Response> CompletableFuture<R> submit(Request<R> request, int version) {
    return submit(core.getHandler(request), request, version);
  }

  public <R extends Response> CompletableFuture<R> submit(Request<R> request) {
    return submit(request, Api.forRequest(request).maxVersion());
  }

  /** Sends {@code request} in its highest version, commits everything, and returns the response. */
  public <R extends Response> R call(Request<R> request) {
    return awaitResponse(submit(request));
  }

  public <R> R awaitResponse(CompletableFuture<R> future) {
    runUntilIdle();
    assertThat(future).isDone();
    return future.join();
  }

  /** Commits {@code records} as an operation of the active controller. */
  public void commitRecords(MetadataRecord... records) {
    core.getEngine()
        .submit(
            Task.ofSingleStep(
                "test",
                Priority.NORMAL,
                changes -> Arrays.stream(records).forEach(changes::append)));
    runUntilIdle();
  }

  /** Starts the registration of a new incarnation, which reports no previous epoch. */
  public BrokerRegistrationRequestBuilder beginRegistration(int brokerId) {
    return new BrokerRegistrationRequestBuilder()
        .setBrokerId(brokerId)
        .setClusterId(CLUSTER_ID)
        .setIncarnationId(Uuid.generate(random))
        .setRack(null)
        .setLogDirs(List.of(getDirectoryId(brokerId, 0)))
        .setListeners(
            List.of(new RegisteredEndpoint("PLAINTEXT", "localhost", 9091 + brokerId, (short) 0)))
        .setFeatures(Feature.getSupportedRanges());
  }

  public static Uuid getDirectoryId(int brokerId, int index) {
    return new Uuid(brokerId + 1L, index);
  }

  /** Starts a heartbeat of a broker that has applied the whole log. */
  public BrokerHeartbeatRequestBuilder beginHeartbeat(int brokerId) {
    BrokerCondition condition = conditions.get(brokerId);
    SuspicionExemption exemption = exemptions.get(brokerId);
    List<Uuid> approvalIds =
        backlogBrokerIds.contains(brokerId)
            ? List.of()
            : new HandoverApproval(HandoverRequests.findRequestId(image, brokerId))
                .appendTo(List.of());
    List<Uuid> directoryIds = exemption == null ? approvalIds : exemption.appendTo(approvalIds);
    return new BrokerHeartbeatRequestBuilder()
        .setOfflineLogDirs(
            fullDirectories
                .getOrDefault(brokerId, FullDirectories.NONE)
                .appendTo(condition == null ? directoryIds : condition.appendTo(directoryIds)))
        .setBrokerId(brokerId)
        .setBrokerEpoch(getBroker(brokerId).epoch())
        .setCurrentMetadataOffset(image.endOffset() - 1);
  }

  /** Registers and unfences a broker. */
  public void startBroker(BrokerRegistrationRequest registration) {
    assertThat(call(registration).errorCode()).isZero();
    assertThat(call(beginHeartbeat(registration.brokerId()).build()).isFenced()).isFalse();
  }

  public ControllerFixture startBrokers(int... brokerIds) {
    Arrays.stream(brokerIds).forEach(brokerId -> startBroker(beginRegistration(brokerId).build()));
    return this;
  }

  /** Fences brokers, in order, as if their processes had ended. */
  public void killBrokers(int... brokerIds) {
    for (int brokerId : brokerIds) {
      core.handleBrokerExit(brokerId, getBroker(brokerId).epoch());
      runUntilIdle();
    }
  }

  /** Restarts a broker that has kept all of its records. */
  public void restartBrokerCleanly(int brokerId) {
    startBroker(
        beginRegistration(brokerId).setPreviousBrokerEpoch(getBroker(brokerId).epoch()).build());
  }

  public static CreateTopicsRequest buildCreation(
      String name, int partitionCount, int replicationFactor) {
    return new CreateTopicsRequest(
        List.of(
            new CreateTopicsRequest.Topic(
                name, partitionCount, (short) replicationFactor, List.of(), List.of())),
        0,
        false);
  }

  /** Creates a topic with one partition on {@code replicas}. */
  public void createTopic(String name, int... replicas) {
    var topic =
        new CreateTopicsRequest.Topic(
            name,
            -1,
            (short) -1,
            List.of(new CreateTopicsRequest.Assignment(0, replicas)),
            List.of());
    assertThat(
            call(new CreateTopicsRequest(List.of(topic), 0, false)).topics().getFirst().errorCode())
        .isZero();
  }

  /** Builds the request in which the leader of partition 0 proposes {@code isr}. */
  public AlterPartitionRequest buildIsrChange(String topicName, int... isr) {
    Partition partition = getPartition(topicName);
    var members =
        Arrays.stream(isr)
            .mapToObj(brokerId ->
                new AlterPartitionRequest.BrokerState(brokerId, getBroker(brokerId).epoch()))
            .toList();
    var proposal =
        new AlterPartitionRequest.Partition(
            0,
            partition.leaderEpoch(),
            new int[0],
            members,
            Partition.RECOVERED,
            partition.partitionEpoch());
    return new AlterPartitionRequest(
        partition.leader(),
        getBroker(partition.leader()).epoch(),
        List.of(new AlterPartitionRequest.Topic(getTopic(topicName).id(), List.of(proposal))));
  }

  /** Sends a request for one partition, and returns that partition's error. */
  public ErrorCode alterIsr(AlterPartitionRequest request) {
    return ErrorCode.forCode(call(request).topics().getFirst().partitions().getFirst().errorCode());
  }

  public void reassignPartition(String topicName, int... replicas) {
    var partition = new AlterPartitionReassignmentsRequest.Partition(0, replicas);
    call(
        new AlterPartitionReassignmentsRequest(
            0,
            true,
            List.of(new AlterPartitionReassignmentsRequest.Topic(topicName, List.of(partition)))));
  }

  public ErrorCode electLeader(int type, String topicName) {
    var request =
        new ElectLeadersRequest(
            (byte) type, List.of(new ElectLeadersRequest.Topic(topicName, new int[] {0})), 0);
    return ErrorCode.forCode(
        call(request).replicaElectionResults().getFirst().partitionResult().getFirst().errorCode());
  }

  /** Answers log comparisons for longer than their highest backoff, and returns the leader. */
  public int compareLogs(String topicName) {
    for (int step = 0; step < 20; step++) {
      runFor(LogComparisons.CHECK_INTERVAL_MS);
      while (brokerLogs.deliverResponses()) {
        runUntilIdle();
      }
    }
    return getPartition(topicName).leader();
  }

  public Broker getBroker(int brokerId) {
    return requireNonNull(image.getBroker(brokerId));
  }

  public Topic getTopic(String name) {
    return requireNonNull(image.getTopic(name));
  }

  /** Returns partition 0. */
  public Partition getPartition(String topicName) {
    return getTopic(topicName).requirePartition(0);
  }

  private Instants getTime() {
    return new Instants(nowMs, wallClockMs);
  }

  private static List<ByteBuffer> encodeState(MetadataImage state) {
    return ImageRecords.list(state).stream()
        .map(record -> MetadataBatchBuilder.encode(List.of(record), state.metadataVersion(), 0))
        .toList();
  }
}
