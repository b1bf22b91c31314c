package io.towline.bench.quorum;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.AlterPartitionRequestData;
import org.apache.kafka.common.message.AlterPartitionResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.BrokerHeartbeatRequestData;
import org.apache.kafka.common.message.BrokerHeartbeatResponseData;
import org.apache.kafka.common.message.BrokerRegistrationRequestData;
import org.apache.kafka.common.message.BrokerRegistrationResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/**
 * A simulated broker's registration, heartbeats and AlterPartition requests, on separate sockets as
 * in a stock broker. Confined to the control loop.
 */
final class StockBroker extends Broker {
  private record PartitionKey(Uuid topicId, int index) {}

  private static final int HEARTBEAT_INTERVAL_MS = 2000;
  private static final int TRANSITION_HEARTBEAT_INTERVAL_MS = 50;
  private static final int HEARTBEAT_TIMEOUT_MS = 4500;
  private static final int ALTER_PARTITION_TIMEOUT_MS = 30_000;
  private static final int REPLICA_FETCH_WAIT_MS = 500;

  private final StockObserver observer;
  private final Simulation simulation;
  private final EventLoop loop;
  private final Uuid logDirectoryId = Uuid.randomUuid();
  private final ControllerChannel heartbeatChannel;
  private final ControllerChannel alterPartitionChannel;
  private List<Change> unsentChanges = new ArrayList<>();
  private long cleanShutdownEpoch = -1;
  private boolean alterPartitionInFlight;
  private boolean heartbeatInFlight;
  private int heartbeatTimerGeneration;

  StockBroker(int id, EventLoop observerLoop, Simulation simulation) {
    super(id);
    this.simulation = simulation;
    loop = simulation.controlLoop;
    observer =
        new StockObserver(
            id, observerLoop, simulation, () -> loop.execute(this::releaseDeferredChanges));
    heartbeatChannel =
        new ControllerChannel(simulation, () -> observer.leaderId, HEARTBEAT_TIMEOUT_MS);
    alterPartitionChannel =
        new ControllerChannel(simulation, () -> observer.leaderId, ALTER_PARTITION_TIMEOUT_MS);
  }

  @Override
  Observer getObserver() {
    return observer;
  }

  /** The fetcher for that leader adds a partition when its long poll ends. */
  @Override
  long getFirstFetchDelayMs(int leaderId) {
    long phaseMs = id * 7919L + leaderId * 104_729L;
    return Math.floorMod(phaseMs - System.nanoTime() / 1_000_000, REPLICA_FETCH_WAIT_MS);
  }

  @Override
  void start() {
    state = State.STARTING;
    observer.start();
    heartbeatChannel.send(
        Connection::buildApiVersionsRequest,
        response -> {
          register((ApiVersionsResponseData) response);
          return true;
        });
  }

  @Override
  void beginControlledShutdown() {
    beginStop(State.SHUTTING_DOWN);
  }

  /** Renews the lease once more and goes silent, so that the lease's expiry time is known. */
  @Override
  void beginCrash() {
    beginStop(State.CRASHING);
  }

  private void beginStop(State stoppingState) {
    state = stoppingState;
    if (!heartbeatInFlight) {
      sendHeartbeat();
    }
  }

  @Override
  void submitChange(Change change) {
    unsentChanges.add(change);
    if (!alterPartitionInFlight) {
      alterPartitionInFlight = true;
      loop.execute(this::sendAlterPartition);
    }
  }

  private void register(ApiVersionsResponseData versions) {
    var request =
        new BrokerRegistrationRequestData()
            .setBrokerId(id)
            .setClusterId(simulation.workload.getString("cluster.id"))
            .setIncarnationId(Uuid.randomUuid())
            .setRack(simulation.workload.getRack(id))
            .setLogDirs(List.of(logDirectoryId))
            .setPreviousBrokerEpoch(cleanShutdownEpoch);
    // Nothing listens there, so only the lease can fence a simulated broker.
    request
        .listeners()
        .add(
            new BrokerRegistrationRequestData.Listener()
                .setName("PLAINTEXT")
                .setHost("127.0.0.1")
                .setPort(simulation.workload.getInt("base.port")));
    for (var feature : versions.supportedFeatures()) {
      request
          .features()
          .add(
              new BrokerRegistrationRequestData.Feature()
                  .setName(feature.name())
                  .setMinSupportedVersion(feature.minVersion())
                  .setMaxSupportedVersion(feature.maxVersion()));
    }
    heartbeatChannel.send(
        () -> request,
        message -> {
          var response = (BrokerRegistrationResponseData) message;
          if (ControllerChannel.isRetriable(response.errorCode())
              || response.errorCode() == Errors.DUPLICATE_BROKER_REGISTRATION.code()) {
            return false;
          }
          if (response.errorCode() != 0) {
            simulation.checks.reportViolation(
                "Registration of broker %d failed: %s"
                    .formatted(id, Errors.forCode(response.errorCode())));
            return true;
          }
          epoch = response.brokerEpoch();
          sendHeartbeat();
          return true;
        });
  }

  private void sendHeartbeat() {
    heartbeatInFlight = true;
    heartbeatTimerGeneration++;
    heartbeatChannel.send(
        () ->
            new BrokerHeartbeatRequestData()
                .setBrokerId(id)
                .setBrokerEpoch(epoch)
                .setCurrentMetadataOffset(observer.appliedOffset - 1)
                .setWantFence(state == State.STARTING && observer.caughtUpNanos == 0)
                .setWantShutDown(state == State.SHUTTING_DOWN),
        response -> handleHeartbeatResponse((BrokerHeartbeatResponseData) response));
  }

  private boolean handleHeartbeatResponse(BrokerHeartbeatResponseData response) {
    if (ControllerChannel.isRetriable(response.errorCode())) {
      return false;
    }
    heartbeatInFlight = false;
    if (response.errorCode() != 0) {
      simulation.checks.reportViolation(
          "Heartbeat of broker %d failed: %s".formatted(id, Errors.forCode(response.errorCode())));
    } else if (state == State.CRASHING
        || (state == State.SHUTTING_DOWN && response.shouldShutDown())) {
      cleanShutdownEpoch = state == State.CRASHING ? -1 : epoch;
      state = State.STOPPED;
      stoppedNanos = System.nanoTime();
      observer.stop();
    } else if (state == State.STARTING && !response.isFenced()) {
      state = State.RUNNING;
      observer.measured = true;
      // Real brokers start at different times, so their heartbeats are spread over the interval.
      scheduleHeartbeat(Math.floorMod(id * 1237, HEARTBEAT_INTERVAL_MS));
    } else {
      scheduleHeartbeat(
          state == State.RUNNING ? HEARTBEAT_INTERVAL_MS : TRANSITION_HEARTBEAT_INTERVAL_MS);
    }
    return true;
  }

  private void scheduleHeartbeat(long delayMs) {
    int expectedGeneration = heartbeatTimerGeneration;
    loop.schedule(
        delayMs,
        () -> {
          if (heartbeatTimerGeneration == expectedGeneration) {
            sendHeartbeat();
          }
        });
  }

  private void sendAlterPartition() {
    if (unsentChanges.isEmpty()) {
      alterPartitionInFlight = false;
      return;
    }
    var call =
        new ChangeCall<>(
            simulation.tracker,
            unsentChanges,
            change -> new PartitionKey(change.getPartition().topicId, change.getPartition().index),
            this::buildAlterPartitionRequest,
            StockBroker::parseAlterPartitionResponse);
    unsentChanges = new ArrayList<>();
    alterPartitionChannel.send(call, () -> loop.execute(this::sendAlterPartition));
  }

  private static void parseAlterPartitionResponse(
      ApiMessage message, ChangeCall<PartitionKey> call) {
    var response = (AlterPartitionResponseData) message;
    if (response.errorCode() != 0) {
      call.addResultForAll(response.errorCode());
    }
    for (var topic : response.topics()) {
      for (var result : topic.partitions()) {
        call.addResult(
            new PartitionKey(topic.topicId(), result.partitionIndex()),
            normalizeErrorCode(result.errorCode()));
      }
    }
  }

  private AlterPartitionRequestData buildAlterPartitionRequest(Iterable<Change> changes) {
    var topics = new HashMap<Uuid, AlterPartitionRequestData.TopicData>();
    for (Change change : changes) {
      var partition =
          new AlterPartitionRequestData.PartitionData()
              .setPartitionIndex(change.getPartition().index)
              .setLeaderEpoch(change.leaderEpoch)
              .setPartitionEpoch(change.partitionEpoch);
      for (int brokerId : change.brokerIds) {
        partition
            .newIsrWithEpochs()
            .add(
                new AlterPartitionRequestData.BrokerState()
                    .setBrokerId(brokerId)
                    .setBrokerEpoch(simulation.getBroker(brokerId).epoch));
      }
      topics
          .computeIfAbsent(
              change.getPartition().topicId,
              topicId -> new AlterPartitionRequestData.TopicData().setTopicId(topicId))
          .partitions()
          .add(partition);
    }
    return new AlterPartitionRequestData()
        .setBrokerId(id)
        .setBrokerEpoch(epoch)
        .setTopics(List.copyOf(topics.values()));
  }
}
