package io.towline.simulator.quorum;

import static java.util.Objects.requireNonNull;

import io.towline.network.Exchange;
import io.towline.protocol.Api;
import io.towline.protocol.Records;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.FetchKind;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponse;
import io.towline.protocol.message.common.ApiVersionsResponseBuilder;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.FetchSnapshotRequest;
import io.towline.protocol.message.quorum.FetchSnapshotResponse;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.raft.core.io.DirectRequest;
import io.towline.raft.core.io.QuorumReplica;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.fanout.FanOut;
import io.towline.simulator.engine.Call;
import io.towline.simulator.engine.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Receives the requests of one process, and checks the promises that its responses make. */
public final class QuorumServer implements SimulatedProcess.Server {
  public static final ApiVersionsResponse API_VERSIONS =
      new ApiVersionsResponseBuilder()
          .setSupportedFeatures(
              List.of(
                  new ApiVersionsResponse.SupportedFeature("kraft.version", (short) 0, (short) 1)))
          .build();
  private static final short STOCK_3_9_FETCH_VERSION = 17;

  private final QuorumCluster cluster;
  private final QuorumNode node;
  private final Consumer<Consumer<QuorumReplica>> replicaInputs;
  private final Map<Class<?>, Consumer<Call>> applicationHandlers = new HashMap<>();
  private final List<Runnable> pendingChecks = new ArrayList<>();
  private final Map<Object, FetchConnection> connectionsBySocket = new HashMap<>();
  private @Nullable FanOut fanOut;
  private @Nullable Consumer<Exchange<FetchRequest, FetchResponse>> relayHandler;
  private String listenerName = QuorumCluster.LISTENER_NAME;
  private Predicate<Request<?>> isUnsupported = _ -> false;

  QuorumServer(
      QuorumCluster cluster, QuorumNode node, Consumer<Consumer<QuorumReplica>> replicaInputs) {
    this.cluster = cluster;
    this.node = node;
    this.replicaInputs = replicaInputs;
    addHandler(ApiVersionsRequest.class, call -> call.sendResponse(API_VERSIONS));
  }

  /** Routes requests of {@code requestType} to {@code handler} instead of the replica. */
  public void addHandler(Class<? extends Request<?>> requestType, Consumer<Call> handler) {
    applicationHandlers.put(requestType, handler);
  }

  /** Routes Fetch and FetchSnapshot through {@code fanOut}, as a Towline controller does. */
  void setFanOut(FanOut fanOut) {
    this.fanOut = fanOut;
  }

  /** Routes other brokers' requests for the metadata log, which arrive on {@code listenerName}. */
  public void setRelayHandler(
      String listenerName, Consumer<Exchange<FetchRequest, FetchResponse>> handler) {
    this.listenerName = listenerName;
    relayHandler = handler;
  }

  /** Makes this process lack the version of each request that satisfies {@code isUnsupported}. */
  public void setUnsupportedRequests(Predicate<Request<?>> isUnsupported) {
    this.isUnsupported = isUnsupported;
  }

  @Override
  public short negotiateVersion(Request<?> request) {
    if (isUnsupported.test(request)) {
      return -1;
    }
    if (node.getImplementation() == Implementation.STOCK_3_9) {
      if (request instanceof VoteRequest vote && getPartition(vote).preVote()) {
        return -1;
      }
      if (request instanceof FetchRequest) {
        return STOCK_3_9_FETCH_VERSION;
      }
    }
    // A 3.9 sender is recognized by the default in place of its high watermark.
    if (request instanceof FetchRequest fetch
        && !fetch.topics().isEmpty()
        && fetch.topics().getFirst().topicId().equals(Uuid.METADATA_TOPIC_ID)
        && fetch.topics().getFirst().partitions().getFirst().highWatermark() == Long.MAX_VALUE) {
      return STOCK_3_9_FETCH_VERSION;
    }
    return Api.forRequest(request).maxVersion();
  }

  @Override
  public void handleRequest(Call call) {
    Consumer<Call> handler = applicationHandlers.get(call.getRequest().getClass());
    boolean isRelayFetch =
        call.getRequest() instanceof FetchRequest fetch
            && FetchKind.read(fetch) != FetchKind.REPLICA;
    if (handler != null && !isRelayFetch) {
      handler.accept(call);
    } else {
      Consumer<Response> responder =
          response -> {
            pendingChecks.add(() -> checkResponse(call.getRequest(), response));
            call.sendResponse(response);
          };
      boolean isFromClient =
          call.getSenderId() == QuorumCluster.CLIENT_ID
              || call.getSenderId() > cluster.getSpec().getControllerCount();
      var inbound =
          new DirectRequest(
              call.getRequest(),
              call.getVersion(),
              listenerName,
              call.getSocket(),
              isFromClient,
              responder);
      switch (call.getRequest()) {
        case FetchRequest request when isRelayFetch && relayHandler != null ->
            relayHandler.accept(new FetchExchange<>(request, inbound, getConnection(call)));
        case FetchRequest request when fanOut != null ->
            fanOut.handleFetch(new FetchExchange<>(request, inbound, getConnection(call)));
        case FetchSnapshotRequest request when fanOut != null ->
            fanOut.handleFetchSnapshot(new FetchExchange<>(request, inbound, getConnection(call)));
        default -> replicaInputs.accept(replica -> replica.handleRequest(inbound));
      }
    }
  }

  private FetchConnection getConnection(Call call) {
    return connectionsBySocket.computeIfAbsent(call.getSocket(), _ -> new FetchConnection(call));
  }

  /** Checks the responses of the last step, now that its view has been published. */
  void checkResponses() {
    pendingChecks.forEach(Runnable::run);
    pendingChecks.clear();
  }

  private void checkResponse(Request<?> request, Response response) {
    if (request instanceof VoteRequest vote && response instanceof VoteResponse answer) {
      VoteRequest.Partition asked = getPartition(vote);
      if (!asked.preVote() && answer.topics().getFirst().partitions().getFirst().voteGranted()) {
        cluster.getChecker().checkVote(node.getId(), asked.replicaEpoch(), asked.replicaId());
      }
    } else if (response instanceof FetchSnapshotResponse snapshot
        && node.hasView(view -> view.role() == RoleName.FOLLOWER)
        && snapshot.topics().stream().anyMatch(topic -> topic.partitions().getFirst().size() > 0)) {
      cluster.getScheduler().countEvent("snapshot chunk from a follower");
    } else if (request instanceof FetchRequest fetch
        && response instanceof FetchResponse fetched
        && fetch.getSenderId() > cluster.getSpec().getControllerCount()
        && !fetched.responses().isEmpty()
        && node.getImplementation() == Implementation.TOWLINE
        && !cluster.getSpec().isStrict()) {
      Records records = fetched.responses().getFirst().partitions().getFirst().records();
      if (FetchKind.read(fetch) == FetchKind.COMMITTED && requireNonNull(records).sizeBytes() > 0) {
        cluster
            .getScheduler()
            .countEvent(node.isController() ? "records from a follower" : "records from a relay");
      }
      cluster
          .getChecker()
          .checkObserverRecords(fetch.getSenderId(), requireNonNull(records).toBuffer());
    }
  }

  private static VoteRequest.Partition getPartition(VoteRequest request) {
    return request.topics().getFirst().partitions().getFirst();
  }
}
