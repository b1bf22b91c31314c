package io.towline.simulator.dataplane;

import static io.towline.simulator.dataplane.Batches.buildFetch;
import static io.towline.simulator.dataplane.Batches.createBatch;
import static io.towline.simulator.dataplane.Batches.createPosition;
import static io.towline.simulator.dataplane.Batches.readValues;
import static io.towline.simulator.dataplane.ScriptedBroker.CALLER;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.network.Caller;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Principal;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FetchTest {
  private final ScriptedCluster cluster;
  private final ScriptedBroker first;
  private final Uuid topicId;

  FetchTest() throws IOException {
    cluster = ScriptedCluster.createWithTopic(3);
    first = cluster.getBroker(1);
    topicId = cluster.getTopicId();
  }

  @Test
  void longPollEndsAtMinBytesOrAtItsDeadline() {
    var poll =
        first.fetch(
            buildFetch(topicId, createPosition(0, 0)).setMinBytes(500).setMaxWaitMs(1000).build(),
            CALLER);
    var expiring =
        first.fetch(
            buildFetch(topicId, createPosition(0, 0)).setMinBytes(5000).setMaxWaitMs(1000).build(),
            CALLER);
    cluster.writeAndCommit("a");
    assertThat(poll).isNotDone();
    cluster.writeAndCommit("x".repeat(500));
    assertThat(readValues(getPartitions(poll).getFirst())).hasSize(2);
    assertThat(expiring).isNotDone();
    cluster.runFor(1000);
    assertThat(readValues(getPartitions(expiring).getFirst())).hasSize(2);
  }

  @Test
  void longPollCountsAPartitionWithABacklogAsFull() {
    FetchRequest.Partition position =
        new FetchRequestBuilder.Partition().setPartitionMaxBytes(1000).build();
    FetchRequestBuilder request = buildFetch(topicId, position).setMaxWaitMs(60_000);
    var poll = first.fetch(request.setMinBytes(1000).build(), CALLER);
    var unsatisfiable = first.fetch(request.setMinBytes(1001).build(), CALLER);
    cluster.writeAndCommit("x".repeat(400));
    cluster.writeAndCommit("x".repeat(400));
    assertThat(poll).isNotDone();

    cluster.writeAndCommit("x".repeat(400));

    assertThat(poll).isDone();
    assertThat(readValues(getPartitions(poll).getFirst())).hasSize(2);
    assertThat(unsatisfiable).isNotDone();
  }

  @Test
  void longPollEndsWithTheNewLeadersAddress() {
    var poll =
        first.fetch(buildFetch(topicId, createPosition(0, 0)).setMaxWaitMs(1000).build(), CALLER);
    cluster.electLeader(2, 2, 3);
    assertThat(getPartitions(poll).getFirst().currentLeader())
        .isEqualTo(new FetchResponse.CurrentLeader(2, 1));
    assertThat(cluster.awaitResponse(poll).nodeEndpoints())
        .containsExactly(new FetchResponse.NodeEndpoint(2, "broker-2", 9092, "rack-2"));
  }

  // KAFKA-18646, sarama#1905
  @Test
  void listsATopicOnceAndNeverSendsNullRecords() {
    var interleaved =
        List.of(
            new FetchRequest.Topic("", topicId, List.of(createPosition(0, 0))),
            new FetchRequest.Topic("", new Uuid(9, 9), List.of(createPosition(0, 0))),
            new FetchRequest.Topic("", topicId, List.of(createPosition(1, 5))));
    FetchResponse response =
        cluster.awaitResponse(
            first.fetch(new FetchRequestBuilder().setTopics(interleaved).build(), CALLER));
    assertThat(response.responses()).hasSize(2);
    assertThat(response.responses().stream().flatMap(topic -> topic.partitions().stream()))
        .allMatch(partition -> Records.EMPTY.equals(partition.records()))
        .map(partition -> ErrorCode.forCode(partition.errorCode()))
        .containsExactly(ErrorCode.NONE, ErrorCode.OFFSET_OUT_OF_RANGE, ErrorCode.UNKNOWN_TOPIC_ID);
  }

  @Test
  void sessionListsOnlyPartitionsWithNewsAndChecksItsEpoch() {
    FetchResponse full =
        cluster.awaitResponse(
            first.fetch(
                buildFetch(
                        topicId, createPosition(0, 0), createPosition(1, 0), createPosition(2, 0))
                    .setSessionEpoch(0)
                    .build(),
                CALLER));
    assertThat(full.responses().getFirst().partitions()).hasSize(3);
    var next = buildFetch(topicId).setSessionId(full.sessionId()).setMaxWaitMs(1000);
    var poll =
        first.fetch(
            next.setSessionEpoch(1)
                .setForgottenTopicsData(
                    List.of(new FetchRequest.ForgottenTopic("", topicId, new int[] {2})))
                .build(),
            CALLER);
    cluster.awaitResponse(first.produce(2, -1, createBatch("forgotten")));
    assertThat(poll).isNotDone();
    cluster.awaitResponse(first.produce(1, -1, createBatch("a")));
    assertThat(getPartitions(poll)).map(FetchResponse.Partition::partitionIndex).containsExactly(1);

    assertThat(cluster.awaitResponse(first.fetch(next.build(), CALLER)).errorCode())
        .isEqualTo(ErrorCode.INVALID_FETCH_SESSION_EPOCH.code());
    var otherCaller =
        new Caller(new Principal("User", "other", false), CALLER.address(), CALLER.authorizer());
    assertThat(
            cluster
                .awaitResponse(first.fetch(next.setSessionEpoch(2).build(), otherCaller))
                .errorCode())
        .isEqualTo(ErrorCode.FETCH_SESSION_ID_NOT_FOUND.code());
  }

  @Test
  void maxBytesStarvesNoPartitionAndNoLargeBatch() {
    for (int count = 0; count < 4; count++) {
      cluster.awaitResponse(first.produce(count % 2, -1, createBatch("x".repeat(1000))));
    }
    FetchResponse full =
        cluster.awaitResponse(
            first.fetch(
                buildFetch(topicId, createPosition(0, 0), createPosition(1, 0))
                    .setSessionEpoch(0)
                    .setMaxBytes(100)
                    .build(),
                CALLER));
    assertThat(full.responses().getFirst().partitions())
        .map(partition -> readValues(partition).size())
        .containsExactly(1, 0);
    var next =
        first.fetch(
            buildFetch(topicId, createPosition(0, 1))
                .setSessionId(full.sessionId())
                .setSessionEpoch(1)
                .setMaxBytes(100)
                .build(),
            CALLER);
    assertThat(getPartitions(next)).map(FetchResponse.Partition::partitionIndex).containsExactly(1);
  }

  @Test
  void readThatOutlivesItsReplicaIsNotReportedAsOutOfRange() throws IOException {
    cluster.writeAndCommit("a");
    for (int count = 0; count < 2; count++) {
      // The second checkpoint evicts the idle log, so the read below is queued for the disk.
      first.getReplica(0).getStore().checkpoint();
    }
    var read = first.fetch(buildFetch(topicId, createPosition(0, 0)).build(), CALLER);
    assertThat(read).isNotDone();
    int[] others = {2, 3};
    cluster.applyRecord(
        cluster
            .buildChange()
            .setLeader(2)
            .setIsr(others)
            .setReplicas(others)
            .setDirectories(cluster.getPartition().directories().subList(1, 3))
            .build());
    assertThat(getPartitions(read).getFirst().errorCode())
        .isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void deniedCallerNeitherReadsNorPosesAsAFollower() {
    cluster.writeAndCommit("secret");
    var denied = new Caller(CALLER.principal(), CALLER.address(), (_, _, _, _, _) -> false);
    for (int replicaId : new int[] {-1, 2}) {
      FetchResponse.Partition result =
          getPartitions(
                  first.fetch(
                      buildFetch(topicId, createPosition(0, 0)).setReplicaId(replicaId).build(),
                      denied))
              .getFirst();
      assertThat(result.errorCode()).isEqualTo(ErrorCode.TOPIC_AUTHORIZATION_FAILED.code());
      assertThat(readValues(result)).isEmpty();
    }
  }

  @Test
  void latestOffsetNeverDecreasesAcrossAnElection() {
    // Once their polls are long, the followers learn the high watermark late.
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    cluster.writeAndCommit("a");
    assertThat(listOffset(1, ListOffsetsRequest.LATEST).offset()).isEqualTo(1);
    // The confirmation of that answer has told them the high watermark.
    cluster.writeAndCommit("b");
    cluster.getBroker(3).isIsolated = true;
    cluster.electLeader(2, 2, 3);
    assertThat(listOffset(2, ListOffsetsRequest.LATEST).errorCode())
        .isEqualTo(ErrorCode.OFFSET_NOT_AVAILABLE.code());
    cluster.getBroker(3).isIsolated = false;
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(listOffset(2, ListOffsetsRequest.LATEST).offset()).isEqualTo(2);
    assertThat(listOffset(2, Batches.TIMESTAMP).offset()).isZero();
    assertThat(listOffset(2, Batches.TIMESTAMP + 1).offset()).isEqualTo(-1);
  }

  private ListOffsetsResponse.Partition listOffset(int brokerId, long timestamp) {
    return cluster.awaitResponse(cluster.getBroker(brokerId).listOffset(0, timestamp, 0));
  }

  private List<FetchResponse.Partition> getPartitions(CompletableFuture<FetchResponse> response) {
    return cluster.awaitResponse(response).responses().getFirst().partitions();
  }
}
