package io.towline.server.client;

import io.towline.protocol.ErrorCode;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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

  /** Takes ownership of {@code client}. */
  public QuorumClient(ToolClient client, Collection<InetSocketAddress> bootstrapAddresses) {
    this(client, bootstrapAddresses, null);
  }

  /** Accepts only controllers of {@code clusterId}, unless it is null. */
  public QuorumClient(
      ToolClient client,
      Collection<InetSocketAddress> bootstrapAddresses,
      @Nullable String clusterId) {
    this.clusterId = clusterId;
    this.client = client;
    this.bootstrapAddresses = Set.copyOf(bootstrapAddresses);
    addresses = new LinkedHashSet<>(bootstrapAddresses);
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

  /** Returns the leader that the first answer names, at an address that this tool can use. */
  Leader findLeader() throws IOException {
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
  private Leader askControllers(
      FetchRequest request, BiFunction<InetSocketAddress, FetchResponse, Leader> reader)
      throws IOException {
    var firstLeader = new CompletableFuture<Leader>();
    var failures = new ConcurrentHashMap<String, String>();
    var probes =
        addresses.stream()
            .map(address ->
                client
                    .sendAsync(address, request)
                    .thenAccept(response -> firstLeader.complete(reader.apply(address, response)))
                    .exceptionally(failure -> {
                      failures.put(
                          ToolClient.formatAddress(address),
                          String.valueOf(Objects.requireNonNull(failure.getCause()).getMessage()));
                      return null;
                    }))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.anyOf(firstLeader, CompletableFuture.allOf(probes)).join();
    if (!firstLeader.isDone()) {
      throw new RequestException("Found no quorum leader: " + new TreeMap<>(failures));
    }
    return firstLeader.join();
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
    if (response.errorCode() != ErrorCode.NONE.code()) {
      throw new IllegalStateException(ErrorCode.forCode(response.errorCode()).toString());
    }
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
