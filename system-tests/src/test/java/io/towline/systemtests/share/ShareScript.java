package io.towline.systemtests.share;

import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.ConsumerGroupDescribeRequest;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequestBuilder;
import io.towline.protocol.message.group.DeleteGroupsRequest;
import io.towline.protocol.message.group.DescribeGroupsRequest;
import io.towline.protocol.message.group.FindCoordinatorRequest;
import io.towline.protocol.message.group.JoinGroupRequest;
import io.towline.protocol.message.group.ListGroupsRequest;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.OffsetFetchRequest;
import io.towline.protocol.message.group.OffsetFetchRequestBuilder;
import io.towline.protocol.message.share.AcknowledgedTopic;
import io.towline.protocol.message.share.AcknowledgementBatch;
import io.towline.protocol.message.share.AlterShareGroupOffsetsRequest;
import io.towline.protocol.message.share.DeleteShareGroupOffsetsRequest;
import io.towline.protocol.message.share.DeleteShareGroupStateRequest;
import io.towline.protocol.message.share.DescribeShareGroupOffsetsRequest;
import io.towline.protocol.message.share.InitializeShareGroupStateRequest;
import io.towline.protocol.message.share.ReadShareGroupStateRequest;
import io.towline.protocol.message.share.ReadShareGroupStateSummaryRequest;
import io.towline.protocol.message.share.ShareAcknowledgeRequest;
import io.towline.protocol.message.share.ShareFetchRequest;
import io.towline.protocol.message.share.ShareGroupDescribeRequest;
import io.towline.protocol.message.share.ShareGroupHeartbeatRequest;
import io.towline.protocol.message.share.StateBatch;
import io.towline.protocol.message.share.WriteShareGroupStateRequest;
import io.towline.protocol.message.streams.StreamsGroupTopologyDescriptionUpdateRequest;
import io.towline.protocol.message.streams.TopologyDescription;
import io.towline.systemtests.MessageText;
import io.towline.testkit.Cluster;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Requests of every share group API, whose responses make a transcript. */
final class ShareScript {
  static final String NAME = "jobs";

  /** Stock raises a group's epochs in more steps, and a batch has the time of its run. */
  private static final Set<String> OMITTED_FIELDS =
      Set.of(
          "errorMessage",
          "acknowledgeErrorMessage",
          "memberEpoch",
          "groupEpoch",
          "assignmentEpoch",
          "records",
          "port",
          "key");

  private final Cluster cluster;
  private final WireConnection connection;
  private final Uuid topicId;
  private final List<String> transcript = new ArrayList<>();

  ShareScript(Cluster cluster, WireConnection connection, Uuid topicId) {
    this.cluster = cluster;
    this.connection = connection;
    this.topicId = topicId;
  }

  List<String> run() throws IOException {
    joinGroup();
    consumeRecords();
    administerGroup();
    callCoordinator();
    var description = new TopologyDescription(List.of(), List.of());
    send(new StreamsGroupTopologyDescriptionUpdateRequest("words", "first", 0, description), 0);
    return transcript;
  }

  private void joinGroup() throws IOException {
    send(new ShareGroupHeartbeatRequest(NAME, "first", 0, null, List.of()), 1);
    send(new ShareGroupHeartbeatRequest(NAME, "", 0, null, List.of(NAME)), 1);
    // With an epoch above 0, Towline lets the member of an absent group join again.
    send(new ShareGroupHeartbeatRequest(NAME, "first", -1, null, null), 1);
    send(new ShareGroupDescribeRequest(List.of(NAME), false), 1);
    var join = new ShareGroupHeartbeatRequest(NAME, "first", 0, "rack", List.of(NAME));
    cluster.waitUntil(
        "an assignment",
        () -> {
          var assignment = connection.send(join, 1).assignment();
          return assignment != null && !assignment.topicPartitions().isEmpty();
        });
    int epoch = send(join, 1).memberEpoch();
    send(new ShareGroupHeartbeatRequest(NAME, "first", epoch, null, null), 1);
    send(new ShareGroupHeartbeatRequest(NAME, "first", epoch + 1, null, null), 1);
    send(new ShareGroupHeartbeatRequest(NAME, "stranger", epoch, null, null), 1);
    send(new ShareGroupDescribeRequest(List.of(NAME), true), 1);
    send(new ListGroupsRequest(List.of(), List.of("share")), 5);
    send(new DescribeGroupsRequest(List.of(NAME), false), 6);
    send(new ConsumerGroupDescribeRequest(List.of(NAME), false), 1);
    send(
        new ConsumerGroupHeartbeatRequestBuilder()
            .setGroupId(NAME)
            .setMemberId("other")
            .setRebalanceTimeoutMs(1_000)
            .setSubscribedTopicNames(List.of(NAME))
            .setTopicPartitions(List.of())
            .build(),
        1);
    send(
        new JoinGroupRequest(
            NAME,
            60_000,
            60_000,
            "",
            null,
            "consumer",
            List.of(new JoinGroupRequest.Protocol("range", new byte[0])),
            null),
        3);
    send(
        new OffsetCommitRequest(
            NAME,
            -1,
            "",
            null,
            -1,
            List.of(
                new OffsetCommitRequest.Topic(
                    NAME, topicId, List.of(new OffsetCommitRequest.Partition(0, 1, -1, ""))))),
        9);
    send(
        new OffsetFetchRequestBuilder()
            .setGroups(List.of(new OffsetFetchRequest.Group(NAME, null, -1, null)))
            .build(),
        9);
    send(new DeleteGroupsRequest(List.of(NAME)), 2);
    send(createReset(0, 0), 0);
  }

  private void consumeRecords() throws IOException {
    send(createFetch("first", 3, 1), 2);
    send(createFetch("first", 0, 1, createBatch(0, 0, AcknowledgementBatch.ACCEPT)), 2);
    // Stock may answer the first requests without records, while it loads the partition.
    cluster.waitUntil(
        "the first record",
        () -> connection.send(createFetch("first", 0, 1), 2).countRecordBytes() > 0);
    send(createFetch("first", 1, 2), 2);
    send(createFetch("first", 1, 2), 2);
    acknowledge("first", 0, false);
    acknowledge("first", 2, false, createBatch(1, 0, AcknowledgementBatch.ACCEPT));
    acknowledge("first", 3, false, createBatch(0, 0, AcknowledgementBatch.RENEW));
    acknowledge("first", 4, true, createBatch(0, 0, AcknowledgementBatch.RENEW));
    acknowledge(
        "first",
        5,
        false,
        createBatch(1, 2, AcknowledgementBatch.REJECT, AcknowledgementBatch.RELEASE));
    acknowledge("first", 6, false, createBatch(1, 1, AcknowledgementBatch.ACCEPT));
    send(createDescription(null), 1);
    send(createFetch("second", 0, 5), 1);
    acknowledge("second", 1, false, createBatch(0, 0, AcknowledgementBatch.ACCEPT));
    acknowledge("second", -1, false, createBatch(2, 3, AcknowledgementBatch.ACCEPT));
    acknowledge("second", 2, false);
    send(
        createDescription(
            List.of(
                new DescribeShareGroupOffsetsRequest.Topic(NAME, new int[] {0}),
                new DescribeShareGroupOffsetsRequest.Topic("unknown", new int[] {0}))),
        1);
    acknowledge("first", -1, false, createBatch(0, 0, AcknowledgementBatch.ACCEPT));
    send(new ShareGroupHeartbeatRequest(NAME, "first", -1, null, null), 1);
  }

  private void administerGroup() throws IOException {
    send(createReset(0, 1), 0);
    send(createReset(7, 1), 0);
    send(createDescription(null), 0);
    send(createDescription(null), 1);
    var deletion =
        new DeleteShareGroupOffsetsRequest(
            NAME, List.of(new DeleteShareGroupOffsetsRequest.Topic(NAME)));
    send(deletion, 0);
    send(createDescription(null), 1);
    send(new DeleteGroupsRequest(List.of(NAME)), 2);
    send(deletion, 0);
  }

  private void callCoordinator() throws IOException {
    send(new FindCoordinatorRequest("", (byte) 2, List.of("other:" + topicId + ":0")), 6);
    readState(0);
    send(
        new InitializeShareGroupStateRequest(
            "other",
            List.of(
                new InitializeShareGroupStateRequest.Topic(
                    topicId, List.of(new InitializeShareGroupStateRequest.Partition(0, 3, 10))))),
        0);
    readState(2);
    readState(1);
    writeState(3, 1, 10);
    writeState(2, 2, 10);
    writeState(
        3,
        2,
        10,
        new StateBatch(10, 19, StateBatch.AVAILABLE, (short) 2),
        new StateBatch(25, 29, StateBatch.ARCHIVED, (short) 1));
    writeState(
        3,
        2,
        12,
        new StateBatch(14, 15, StateBatch.ACKNOWLEDGED, (short) 2),
        new StateBatch(18, 22, StateBatch.ACKNOWLEDGED, (short) 1));
    readState(2);
    var summary =
        new ReadShareGroupStateSummaryRequest(
            "other",
            List.of(
                new ReadShareGroupStateSummaryRequest.Topic(
                    topicId, List.of(new ReadShareGroupStateSummaryRequest.Partition(0, 0)))));
    send(summary, 1);
    send(
        new DeleteShareGroupStateRequest(
            "other",
            List.of(
                new DeleteShareGroupStateRequest.Topic(
                    topicId, List.of(new DeleteShareGroupStateRequest.Partition(0))))),
        0);
    send(summary, 1);
  }

  private void readState(int leaderEpoch) throws IOException {
    send(
        new ReadShareGroupStateRequest(
            "other",
            List.of(
                new ReadShareGroupStateRequest.Topic(
                    topicId, List.of(new ReadShareGroupStateRequest.Partition(0, leaderEpoch))))),
        0);
  }

  private void writeState(int stateEpoch, int leaderEpoch, long startOffset, StateBatch... batches)
      throws IOException {
    var partition =
        new WriteShareGroupStateRequest.Partition(
            0, stateEpoch, leaderEpoch, startOffset, batches.length, List.of(batches));
    send(
        new WriteShareGroupStateRequest(
            "other", List.of(new WriteShareGroupStateRequest.Topic(topicId, List.of(partition)))),
        1);
  }

  private void acknowledge(
      String memberId, int sessionEpoch, boolean isRenewal, AcknowledgementBatch... batches)
      throws IOException {
    send(
        new ShareAcknowledgeRequest(NAME, memberId, sessionEpoch, isRenewal, createTopics(batches)),
        2);
  }

  private ShareFetchRequest createFetch(
      String memberId, int sessionEpoch, int maxRecordCount, AcknowledgementBatch... batches) {
    return new ShareFetchRequest(
        NAME,
        memberId,
        sessionEpoch,
        5_000,
        1,
        1 << 20,
        maxRecordCount,
        500,
        ShareFetchRequest.RECORD_LIMIT_MODE,
        false,
        createTopics(batches),
        List.of());
  }

  private List<AcknowledgedTopic> createTopics(AcknowledgementBatch... batches) {
    return List.of(
        new AcknowledgedTopic(
            topicId, List.of(new AcknowledgedTopic.Partition(0, List.of(batches)))));
  }

  private static AcknowledgementBatch createBatch(
      long firstOffset, long lastOffset, byte... types) {
    return new AcknowledgementBatch(firstOffset, lastOffset, types);
  }

  private static AlterShareGroupOffsetsRequest createReset(int index, long offset) {
    return new AlterShareGroupOffsetsRequest(
        NAME,
        List.of(
            new AlterShareGroupOffsetsRequest.Topic(
                NAME, List.of(new AlterShareGroupOffsetsRequest.Partition(index, offset)))));
  }

  private static DescribeShareGroupOffsetsRequest createDescription(
      List<DescribeShareGroupOffsetsRequest.Topic> topics) {
    return new DescribeShareGroupOffsetsRequest(
        List.of(new DescribeShareGroupOffsetsRequest.Group(NAME, topics)));
  }

  private <R extends Response> R send(Request<R> request, int version) throws IOException {
    R response = connection.send(request, version);
    var text = new MessageText(id -> id.equals(topicId) ? NAME : id.toString(), OMITTED_FIELDS);
    transcript.add(
        "%d %s v%d %s"
            .formatted(
                transcript.size(),
                request.getClass().getSimpleName(),
                version,
                text.print(response)));
    return response;
  }
}
