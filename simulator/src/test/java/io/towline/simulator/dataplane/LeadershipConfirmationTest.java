package io.towline.simulator.dataplane;

import static io.towline.simulator.dataplane.Batches.createIdempotentBatch;
import static io.towline.simulator.dataplane.ScriptedBroker.CALLER;
import static io.towline.simulator.dataplane.ScriptedCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.fetch.ConsumerConfirmations;
import io.towline.broker.fetch.OffsetLookups;
import io.towline.broker.manager.ReplicaAdmin;
import io.towline.broker.partition.leader.LeadershipConfirmer;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.DeleteRecordsRequest;
import io.towline.protocol.message.data.DeleteRecordsResponse;
import io.towline.protocol.message.data.DescribeProducersRequest;
import io.towline.protocol.message.data.DescribeProducersResponse;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsResponse;
import io.towline.protocol.message.data.OffsetForLeaderEpochRequest;
import io.towline.protocol.message.data.OffsetForLeaderEpochRequestBuilder;
import io.towline.protocol.message.data.OffsetForLeaderEpochResponse;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class LeadershipConfirmationTest {
  /** A request, and what a leader answers whose log holds only sequence 0 of producer epoch 1. */
  enum Query {
    END_OFFSET(ErrorCode.NONE),
    EPOCH_END(ErrorCode.NONE),
    FETCH_AT_THE_END(ErrorCode.NONE),
    FETCH_PAST_THE_END(ErrorCode.OFFSET_OUT_OF_RANGE),
    FETCH_THAT_DIVERGES(ErrorCode.NONE),
    SEQUENCE_GAP(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER),
    OLD_PRODUCER_EPOCH(ErrorCode.INVALID_PRODUCER_EPOCH),
    DELETE_PAST_THE_END(ErrorCode.OFFSET_OUT_OF_RANGE),
    DESCRIBE_PRODUCERS(ErrorCode.NONE);

    final ErrorCode expectedError;

    Query(ErrorCode expectedError) {
      this.expectedError = expectedError;
    }
  }

  private static final int PARTITION_COUNT = 20;

  private final ScriptedCluster cluster;
  private final ScriptedBroker first;

  LeadershipConfirmationTest() throws IOException {
    cluster = ScriptedCluster.createWithTopic(PARTITION_COUNT);
    first = cluster.getBroker(1);
    cluster.runFor(3_000);
    cluster.writeAndCommit(createIdempotentBatch(1, 0, "a"));
  }

  @ParameterizedTest
  @EnumSource
  void leaderAnswersWithoutTheControllerOrAWaitForLongPolls(Query query) {
    cluster.controller.isUnreachable = true;
    assertThat(cluster.awaitResponse(sendQuery(query))).isEqualTo(query.expectedError);
  }

  @ParameterizedTest
  @EnumSource
  void isolatedLeaderGivesOnlyARetriableError(Query query) {
    first.isIsolated = true;
    deposeFirst(2, 2, 3);
    cluster.writeAndCommit(createIdempotentBatch(1, 1, "b"));
    assertUnconfirmed(sendQuery(query));
  }

  @Test
  void deposedStockControllerProvesNothing() {
    first.isIsolated = true;
    deposeFirst(2, 2, 3);
    cluster.controller.isUnreachable = false;
    cluster.controller.isDeposed = true;
    assertUnconfirmed(sendQuery(Query.END_OFFSET));
  }

  @Test
  void followerThatStillFetchesOtherPartitionsProvesNothing() {
    cluster.getBroker(3).isMetadataDelayed = true;
    deposeFirst(2, 2, 3);
    assertUnconfirmed(sendQuery(Query.END_OFFSET));
  }

  @Test
  void successorLeavesTheSessionBeforeItsFetcherIsUpdated() {
    cluster.getBroker(2).isMetadataDelayed = true;
    cluster.getBroker(3).isMetadataDelayed = true;
    deposeFirst(2, 2, 3);
    cluster
        .getBroker(2)
        .getReplica(0)
        .applyMetadata(cluster.getPartition(), cluster.getBroker(2).getReplica(0).getPolicy());
    assertUnconfirmed(sendQuery(Query.END_OFFSET));
  }

  @Test
  void fetchThatWasSentBeforeTheQueryProvesNothing() {
    cluster.getBroker(2).losePower();
    cluster.controller.isUnreachable = true;
    FetchRequest.Partition position =
        new FetchRequestBuilder.Partition(Batches.createPosition(0, 1))
            .setCurrentLeaderEpoch(0)
            .build();
    FetchRequestBuilder request =
        Batches.buildFetch(cluster.getTopicId(), position)
            .setReplicaState(new FetchRequest.ReplicaState(2, 2));
    int sessionId =
        cluster.awaitResponse(first.fetch(request.setSessionEpoch(0).build(), CALLER)).sessionId();
    var result = sendQuery(Query.END_OFFSET);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);

    cluster.awaitResponse(
        first.fetch(request.setSessionId(sessionId).setSessionEpoch(1).build(), CALLER));
    assertThat(result).isNotDone();
    cluster.awaitResponse(first.fetch(request.setSessionEpoch(2).build(), CALLER));
    assertThat(result).isCompletedWithValue(ErrorCode.NONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"eligible", "proposed", "unclean"})
  void needsAnElectableReplicaOutsideTheIsr(String reason) {
    cluster.controller.isUnreachable = true;
    cluster.getBroker(3).isIsolated = !reason.equals("proposed");
    cluster.setTopicConfig("unclean.leader.election.enable", "" + reason.equals("unclean"));
    cluster.applyRecord(
        cluster
            .buildChange()
            .setIsr(new int[] {1, 2})
            .setEligibleLeaderReplicas(reason.equals("eligible") ? new int[] {3} : new int[0])
            .build());
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    cluster.getBroker(3).isIsolated = true;
    assertUnconfirmed(sendQuery(Query.END_OFFSET));
  }

  @Test
  void doesNotNeedAReplicaThatCannotBeElected() {
    cluster.controller.isUnreachable = true;
    cluster.getBroker(3).losePower();
    cluster.applyRecord(cluster.buildChange().setIsr(new int[] {1, 2}).build());
    assertThat(cluster.awaitResponse(sendQuery(Query.END_OFFSET))).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void controllerDecidesWhileAFollowerIsSilent() {
    cluster.getBroker(3).losePower();
    int partitionEpoch = cluster.getPartition().partitionEpoch();
    var confirmed = sendQuery(Query.END_OFFSET);
    cluster.runFor(100);
    assertThat(cluster.awaitResponse(confirmed)).isEqualTo(ErrorCode.NONE);
    assertThat(cluster.getPartition().partitionEpoch()).isEqualTo(partitionEpoch);

    first.isMetadataDelayed = true;
    cluster.electLeader(2, 1, 2);
    assertThat(cluster.awaitResponse(sendQuery(Query.END_OFFSET)))
        .isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void oneRoundTripPerFollowerServesAllPartitions() {
    int fetchCount = first.followerFetchCount;
    var results = IntStream.range(0, PARTITION_COUNT).mapToObj(this::listEndOffset).toList();
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    results.forEach(result -> assertThat(result).isCompletedWithValue(ErrorCode.NONE.code()));
    assertThat(first.followerFetchCount - fetchCount).isEqualTo(2);
  }

  @Test
  void isolatedLeaderRedirectsAConsumerUntilItIsConfirmedAgain() {
    assertThat(cluster.fetchAsConsumer(1, 1).errorCode()).isZero();
    first.isIsolated = true;
    cluster.controller.isUnreachable = true;
    cluster.runFor(1_000 + LeadershipConfirmer.TIMEOUT_MS);
    FetchResponse.Partition refusal = cluster.fetchAsConsumer(1, 1);
    assertThat(refusal.errorCode()).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(refusal.currentLeader()).isEqualTo(FetchResponse.CurrentLeader.NONE);
    assertThat(cluster.fetchAsConsumer(1, 0).errorCode()).isEqualTo(refusal.errorCode());

    first.isIsolated = false;
    cluster.runFor(3 * ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(Batches.readValues(cluster.fetchAsConsumer(1, 0))).containsExactly("a");
    assertThat(cluster.fetchAsConsumer(1, 1).errorCode()).isZero();
  }

  @Test
  void confirmsTheEndOnceForEachReadOfAPartition() {
    var connection = new ConsumerConfirmations();
    // Partition 0 has a record, and the others are empty. The first read starts its read lease.
    assertThat(waitsForProof(new ConsumerConfirmations(), 0)).isTrue();
    assertThat(waitsForProof(connection, 0)).isFalse();
    assertThat(waitsForProof(connection, 0, 1)).isTrue();
    assertThat(waitsForProof(connection, 0, 1)).isFalse();
    assertThat(waitsForProof(connection, 1)).isFalse();
    assertThat(waitsForProof(connection, 2)).isTrue();
    assertThat(waitsForProof(connection, 1)).isTrue();
    cluster.runFor(ConsumerConfirmations.MAX_IDLE_MS + 1);
    assertThat(waitsForProof(connection, 1)).isTrue();
  }

  private boolean waitsForProof(ConsumerConfirmations connection, int... indexes) {
    FetchRequest.Partition[] positions =
        IntStream.of(indexes)
            .mapToObj(index -> Batches.createPosition(index, 0))
            .toArray(FetchRequest.Partition[]::new);
    var response =
        first.fetch(
            Batches.buildFetch(cluster.getTopicId(), positions).build(), CALLER, connection);
    boolean isWaiting = !response.isDone();
    assertThat(cluster.awaitResponse(response).responses().getFirst().partitions())
        .hasSize(indexes.length)
        .allMatch(partition -> partition.errorCode() == ErrorCode.NONE.code());
    return isWaiting;
  }

  /** Elects another leader without the knowledge of broker 1. */
  private void deposeFirst(int leaderId, int... isr) {
    first.isMetadataDelayed = true;
    cluster.controller.isUnreachable = true;
    cluster.electLeader(leaderId, isr);
  }

  private void assertUnconfirmed(CompletableFuture<ErrorCode> result) {
    cluster.runFor(LeadershipConfirmer.TIMEOUT_MS);
    assertThat(cluster.awaitResponse(result)).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
  }

  private CompletableFuture<ErrorCode> sendQuery(Query query) {
    CompletableFuture<Short> errorCode =
        switch (query) {
          case END_OFFSET -> listEndOffset(0);
          case EPOCH_END -> findEpochEnd();
          case FETCH_AT_THE_END -> fetchRecords(1, -1);
          case FETCH_PAST_THE_END -> fetchRecords(2, -1);
          case FETCH_THAT_DIVERGES -> fetchRecords(2, 0);
          case SEQUENCE_GAP -> produceBatch(1, 2);
          case OLD_PRODUCER_EPOCH -> produceBatch(0, 1);
          case DELETE_PAST_THE_END -> deletePastTheEnd();
          case DESCRIBE_PRODUCERS -> describeProducers();
        };
    return errorCode.thenApply(ErrorCode::forCode);
  }

  private CompletableFuture<Short> listEndOffset(int partition) {
    return first
        .listOffset(partition, ListOffsetsRequest.LATEST, 0)
        .thenApply(ListOffsetsResponse.Partition::errorCode);
  }

  private CompletableFuture<Short> findEpochEnd() {
    var lookup = new OffsetForLeaderEpochRequestBuilder.Partition().setLeaderEpoch(0).build();
    var request =
        new OffsetForLeaderEpochRequest(
            -1, List.of(new OffsetForLeaderEpochRequest.Topic(TOPIC, List.of(lookup))));
    var result = new CompletableFuture<OffsetForLeaderEpochResponse>();
    new OffsetLookups(first.getPlane().getReplicas(), Runnable::run)
        .findEpochEnds(request, CALLER, first.getScheduler(), result::complete);
    return result.thenApply(
        response -> response.topics().getFirst().partitions().getFirst().errorCode());
  }

  private CompletableFuture<Short> fetchRecords(long offset, int lastFetchedEpoch) {
    FetchRequest.Partition position =
        new FetchRequestBuilder.Partition(Batches.createPosition(0, offset))
            .setLastFetchedEpoch(lastFetchedEpoch)
            .build();
    return first
        .fetch(Batches.buildFetch(cluster.getTopicId(), position).build(), CALLER)
        .thenApply(response -> response.responses().getFirst().partitions().getFirst().errorCode());
  }

  private CompletableFuture<Short> produceBatch(int producerEpoch, int sequence) {
    return first
        .produce(-1, createIdempotentBatch(producerEpoch, sequence, "c"))
        .thenApply(ProduceResponse.Partition::errorCode);
  }

  private CompletableFuture<Short> deletePastTheEnd() {
    var topic =
        new DeleteRecordsRequest.Topic(TOPIC, List.of(new DeleteRecordsRequest.Partition(0, 2)));
    var result = new CompletableFuture<DeleteRecordsResponse>();
    new ReplicaAdmin(first.getPlane().getReplicas())
        .deleteRecords(
            new DeleteRecordsRequest(List.of(topic), 1000),
            CALLER,
            first.getScheduler(),
            result::complete);
    return result.thenApply(
        response -> response.topics().getFirst().partitions().getFirst().errorCode());
  }

  private CompletableFuture<Short> describeProducers() {
    var request =
        new DescribeProducersRequest(
            List.of(new DescribeProducersRequest.Topic(TOPIC, new int[] {0})));
    var result = new CompletableFuture<DescribeProducersResponse>();
    new ReplicaAdmin(first.getPlane().getReplicas())
        .describeProducers(request, CALLER, first.getScheduler(), result::complete);
    return result.thenApply(
        response -> response.topics().getFirst().partitions().getFirst().errorCode());
  }
}
