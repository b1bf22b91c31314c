package io.towline.server.client;

import io.towline.network.ConnectionException;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.protocol.message.quorum.Listener;
import io.towline.raft.LogPosition;
import io.towline.raft.core.wire.MetadataPartition;
import io.towline.raft.core.wire.QuorumRequests;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds and queries the leader of a controller quorum, without joining it as a replica. */
public final class QuorumClient implements AutoCloseable {

  static final int MAX_RESPONSE_BYTES = 8 << 20;
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(5);

  /** The leader of an epoch. */
  public record Leader(int id, int epoch, InetSocketAddress address) {}

  /** The leader's DescribeQuorum reply. */
  public record Description(
      Leader leader,
      DescribeQuorumResponse.Partition partition,
      List<DescribeQuorumResponse.Node> nodes) {
    /** Returns a voter's address on the listener through which the leader was reached. */
    public InetSocketAddress getAddress(int voterId) {
      String listenerName =
          getListeners(leader.id())
              .filter(listener -> listener.port() == leader.address().getPort())
              .map(Listener::name)
              .findFirst()
              .orElseThrow();
      Listener listener =
          getListeners(voterId)
              .filter(candidate -> candidate.name().equals(listenerName))
              .findFirst()
              .orElseThrow();
      return InetSocketAddress.createUnresolved(listener.host(), listener.port());
    }

    private Stream<Listener> getListeners(int nodeId) {
      return nodes.stream()
          .filter(node -> node.nodeId() == nodeId)
          .flatMap(node -> node.listeners().stream());
    }

    /** Returns the leader's own entry, whose fetch timestamp is its current time. */
    public DescribeQuorumResponse.ReplicaState getLeaderState() {
      return Stream.concat(partition.currentVoters().stream(), partition.observers().stream())
          .filter(replica -> replica.replicaId() == leader.id())
          .findFirst()
          .orElseThrow();
    }
  }

  private final ToolClient client;
  private final @Nullable String clusterId;
  private final Set<InetSocketAddress> bootstrapAddresses;
  private final Set<InetSocketAddress> addresses;

  /** Whether the caller acts as a node, and so must have CLUSTER_ACTION. */
  private final boolean isNode;

  private volatile boolean isFetchDenied;

  /** Takes ownership of {@code client}. */
  public QuorumClient(ToolClient client, Collection<InetSocketAddress> bootstrapAddresses) {
    this(client, bootstrapAddresses, null, /* isNode= */ false);
  }

  /** Connects as a node, and accepts only controllers of {@code clusterId}, unless it is null. */
  public QuorumClient(
      ToolClient client,
      Collection<InetSocketAddress> bootstrapAddresses,
      @Nullable String clusterId) {
    this(client, bootstrapAddresses, clusterId, /* isNode= */ true);
  }

  private QuorumClient(
      ToolClient client,
      Collection<InetSocketAddress> bootstrapAddresses,
      @Nullable String clusterId,
      boolean isNode) {
    this.isNode = isNode;
    this.clusterId = clusterId;
    this.client = client;
    this.bootstrapAddresses = Set.copyOf(bootstrapAddresses);
    addresses = new CopyOnWriteArraySet<>(bootstrapAddresses);
  }

  public ToolClient getClient() {
    return client;
  }

  /** Describes the quorum, waiting a few seconds for an election to end. */
  public Description describeQuorum() throws IOException {
    return Retry.runUntilSuccess(
        LEADER_TIMEOUT,
        () -> {
          Leader leader = findLeader();
          DescribeQuorumResponse response;
          try {
            response = client.send(leader.address(), QuorumRequests.DESCRIBE_QUORUM);
          } catch (RequestException e) {
            throw new RequestException(
                "Found no working quorum leader. Node %d, which led epoch %d, does not answer at %s"
                    .formatted(leader.id(), leader.epoch(), e.getMessage()));
          }
          RequestException.requireSuccess("DescribeQuorum", response.errorCode());
          var partition = response.topics().getFirst().partitions().getFirst();
          RequestException.requireSuccess("DescribeQuorum", partition.errorCode());
          if (partition.highWatermark() < 0) {
            throw new RequestException(
                "Leader %d has committed nothing in epoch %d"
                    .formatted(leader.id(), partition.leaderEpoch()));
          }
          return new Description(
              new Leader(partition.leaderId(), partition.leaderEpoch(), leader.address()),
              partition,
              response.nodes());
        });
  }

  /** Throws unless the node at {@code address} names {@code leader} and its epoch. */
  public void requireFollower(InetSocketAddress address, Leader leader) throws IOException {
    FetchResponse response = client.send(address, buildFetchRequest(0, new LogPosition(0, 0), 0));
    RequestException.requireSuccess("Fetch", response.errorCode());
    FetchResponse.CurrentLeader named = readPartition(response).currentLeader();
    if (named.leaderId() != leader.id() || named.leaderEpoch() != leader.epoch()) {
      throw new RequestException(
          "%s names leader %d of epoch %d, expected leader %d of epoch %d"
              .formatted(
                  ToolClient.formatAddress(address),
                  named.leaderId(),
                  named.leaderEpoch(),
                  leader.id(),
                  leader.epoch()));
    }
  }

  /** Whether the controllers have refused a Fetch, for lack of CLUSTER_ACTION. */
  public boolean isFetchDenied() {
    return isFetchDenied;
  }

  /** Returns the leader at an address that this tool can use. */
  Leader findLeader() throws IOException {
    if (!isFetchDenied) {
      try {
        return findLeaderByFetch();
      } catch (DenialException e) {
        if (isNode) {
          throw e;
        }
        isFetchDenied = true;
      }
    }
    return findLeaderByDescription();
  }

  /**
   * Needs only DESCRIBE. A Towline follower lists the voters for the next attempt; stock's does
   * not.
   */
  private Leader findLeaderByDescription() throws IOException {
    return askControllers(
        QuorumRequests.DESCRIBE_QUORUM,
        (address, response) -> {
          requireNoError(response.errorCode());
          var partition = response.topics().getFirst().partitions().getFirst();
          addVoterAddresses(address, response.nodes());
          if (partition.errorCode() == ErrorCode.NOT_LEADER_OR_FOLLOWER.code()
              && response.nodes().isEmpty()) {
            throw new IllegalStateException(
                "not the leader; without CLUSTER_ACTION, list all voters in --bootstrap-controller");
          }
          requireNoError(partition.errorCode());
          return new Leader(partition.leaderId(), partition.leaderEpoch(), address);
        });
  }

  /** Prefers the listener that has the port of {@code source}, which has listed {@code nodes}. */
  private void addVoterAddresses(
      InetSocketAddress source, List<DescribeQuorumResponse.Node> nodes) {
    List<Listener> listeners = nodes.stream().flatMap(node -> node.listeners().stream()).toList();
    Optional<String> listenerName =
        listeners.stream()
            .filter(listener -> listener.port() == source.getPort())
            .map(Listener::name)
            .findFirst();
    listeners.stream()
        .filter(listener -> listenerName.map(listener.name()::equals).orElse(true))
        .map(listener -> InetSocketAddress.createUnresolved(listener.host(), listener.port()))
        .forEach(addresses::add);
  }

  /** Returns the leader that the first answer names. */
  private Leader findLeaderByFetch() throws IOException {
    Leader named =
        askControllers(
            buildFetchRequest(0, new LogPosition(0, 0), 0), (_, response) -> readLeader(response));
    if (bootstrapAddresses.contains(named.address())) {
      return named;
    }
    // Stock before 4.4 can name a host that only the leader resolves. Only the leader answers this
    // request without an error, and it sends no records.
    addresses.add(named.address());
    return askControllers(
        buildFetchRequest(named.epoch(), new LogPosition(Long.MAX_VALUE, named.epoch()), 0),
        (address, response) -> {
          ErrorCode error = ErrorCode.forCode(readPartition(response).errorCode());
          if (error != ErrorCode.NONE) {
            throw new IllegalStateException(
                "%s; node %d led epoch %d".formatted(error, named.id(), named.epoch()));
          }
          return new Leader(named.id(), named.epoch(), address);
        });
  }

  /**
   * Sends {@code request} to every known address, and returns the first result of {@code reader}.
   */
  private <R extends Response> Leader askControllers(
      Request<R> request, BiFunction<InetSocketAddress, R, Leader> reader) throws IOException {
    var firstLeader = new CompletableFuture<Leader>();
    var failures = new ConcurrentHashMap<String, Throwable>();
    var probes =
        addresses.stream()
            .map(address ->
                client
                    .sendAsync(address, request)
                    .thenAccept(response -> firstLeader.complete(reader.apply(address, response)))
                    .exceptionally(failure -> {
                      failures.put(
                          ToolClient.formatAddress(address),
                          Objects.requireNonNull(failure.getCause()));
                      return null;
                    }))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.anyOf(firstLeader, CompletableFuture.allOf(probes)).join();
    if (!firstLeader.isDone()) {
      var reasons = new TreeMap<String, String>();
      failures.forEach(
          (address, failure) -> reasons.put(address, String.valueOf(failure.getMessage())));
      String message = "Found no quorum leader: " + reasons;
      throw isDenial(failures.values())
          ? new DenialException(message)
          : new RequestException(message);
    }
    return firstLeader.join();
  }

  /** One controller's failed login may be its own fault. */
  private static boolean isDenial(Collection<Throwable> failures) {
    return failures.stream()
            .anyMatch(
                failure -> failure instanceof ApiException refusal && refusal.error().isDenial())
        || failures.stream()
            .allMatch(failure ->
                failure instanceof ConnectionException cause
                    && cause.getReason() == ConnectionException.Reason.AUTHENTICATION_FAILED);
  }

  private static void requireNoError(short errorCode) {
    ErrorCode error = ErrorCode.forCode(errorCode);
    if (error != ErrorCode.NONE) {
      throw new ApiException(error, error.toString());
    }
  }

  /** Builds a Fetch with replica id -1, which the leader serves without tracking it. */
  FetchRequest buildFetchRequest(int leaderEpoch, LogPosition position, int maxWaitMs) {
    var partition =
        new FetchRequestBuilder.Partition()
            .setCurrentLeaderEpoch(leaderEpoch)
            .setFetchOffset(position.endOffset())
            .setLastFetchedEpoch(position.epoch())
            .build();
    return new FetchRequestBuilder()
        .setClusterId(clusterId)
        .setMaxWaitMs(maxWaitMs)
        .setMaxBytes(MAX_RESPONSE_BYTES)
        .setTopics(
            List.of(
                new FetchRequest.Topic(
                    MetadataPartition.TOPIC_NAME, Uuid.METADATA_TOPIC_ID, List.of(partition))))
        .build();
  }

  private static FetchResponse.Partition readPartition(FetchResponse response) {
    requireNoError(response.errorCode());
    var partition = response.responses().getFirst().partitions().getFirst();
    if (partition.errorCode() == ErrorCode.UNKNOWN_TOPIC_ID.code()) {
      throw new IllegalStateException("this is a broker's listener, expected a controller's");
    }
    return partition;
  }

  private static Leader readLeader(FetchResponse response) {
    var leader = readPartition(response).currentLeader();
    var endpoint =
        response.nodeEndpoints().stream()
            .filter(node -> node.nodeId() == leader.leaderId())
            .findFirst()
            .orElseThrow(
                () -> new IllegalStateException("no leader in epoch " + leader.leaderEpoch()));
    return new Leader(
        leader.leaderId(),
        leader.leaderEpoch(),
        InetSocketAddress.createUnresolved(endpoint.host(), endpoint.port()));
  }

  @Override
  public void close() {
    client.close();
  }
}
