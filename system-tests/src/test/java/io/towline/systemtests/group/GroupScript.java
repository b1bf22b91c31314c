package io.towline.systemtests.group;

import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.ConsumerGroupDescribeRequest;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequestBuilder;
import io.towline.protocol.message.group.DeleteGroupsRequest;
import io.towline.protocol.message.group.DescribeGroupsRequest;
import io.towline.protocol.message.group.HeartbeatRequest;
import io.towline.protocol.message.group.JoinGroupRequest;
import io.towline.protocol.message.group.JoinGroupRequestBuilder;
import io.towline.protocol.message.group.LeaveGroupRequest;
import io.towline.protocol.message.group.ListGroupsRequest;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.OffsetDeleteRequest;
import io.towline.protocol.message.group.OffsetFetchRequest;
import io.towline.protocol.message.group.OffsetFetchRequestBuilder;
import io.towline.protocol.message.group.SyncGroupRequest;
import io.towline.systemtests.MessageText;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** A fixed sequence of group requests. Its transcript omits free text and generated ids. */
final class GroupScript {
  static final String TOPIC = "events";

  private final WireConnection connection;
  private final Uuid topicId;
  private final List<String> transcript = new ArrayList<>();

  GroupScript(WireConnection connection, Uuid topicId) {
    this.connection = connection;
    this.topicId = topicId;
  }

  List<String> run() throws IOException {
    probeGroup("absent", "nobody", 1);
    probeGroup("", "nobody", 1);
    runStandaloneOffsets();
    runClassicGroup();
    runStaticMember();
    runConsumerGroup();
    return transcript;
  }

  private void runStandaloneOffsets() throws IOException {
    for (int version = 2; version <= 10; version++) {
      var partitions =
          List.of(
              new OffsetCommitRequest.Partition(0, version, 3, null),
              new OffsetCommitRequest.Partition(1, 1, -1, "m".repeat(5000)),
              new OffsetCommitRequest.Partition(2, 1, -1, ""));
      send(
          new OffsetCommitRequest(
              "standalone",
              -1,
              "",
              null,
              -1,
              List.of(
                  new OffsetCommitRequest.Topic(TOPIC, topicId, partitions),
                  new OffsetCommitRequest.Topic(
                      "unknown", new Uuid(5, 5), partitions.subList(0, 1)))),
          version);
      fetchOffsets("standalone", version - 1);
    }
    fetchOffsets("standalone", 10);
    send(new OffsetFetchRequestBuilder().setGroupId("standalone").setTopics(null).build(), 7);
    probeGroup("standalone", "", -1);
  }

  private void runClassicGroup() throws IOException {
    JoinGroupRequest join = createJoin("classic", null);
    send(new JoinGroupRequestBuilder(join).setSessionTimeoutMs(1).build(), 9);
    send(new JoinGroupRequestBuilder(join).setProtocols(List.of()).build(), 9);
    String memberId = send(join, 9).memberId();
    send(new JoinGroupRequestBuilder(join).setMemberId(memberId).build(), 9);
    send(new JoinGroupRequestBuilder(join).setProtocolType("connect").build(), 5);
    probeGroup("classic", "nobody", 1);
    commitOffset("classic", memberId, 1, 9);
    send(new SyncGroupRequest("classic", 1, memberId, null, "consumer", "other", List.of()), 5);
    send(
        new SyncGroupRequest(
            "classic",
            1,
            memberId,
            null,
            "consumer",
            "range",
            List.of(new SyncGroupRequest.Assignment(memberId, new byte[] {7}))),
        5);
    send(new ListGroupsRequest(List.of("STABLE"), List.of("Classic")), 5);
    send(new HeartbeatRequest("classic", 2, memberId, null), 4);
    probeGroup("classic", memberId, 1);
  }

  private void runStaticMember() throws IOException {
    JoinGroupRequest join = createJoin("static", "instance");
    String oldId = send(join, 9).memberId();
    send(new SyncGroupRequest("static", 1, oldId, "instance", "consumer", "range", List.of()), 5);
    send(join, 9);
    send(join, 5);
    send(new HeartbeatRequest("static", 1, oldId, "instance"), 4);
    send(
        new LeaveGroupRequest(
            "static",
            "",
            List.of(
                new LeaveGroupRequest.Member(oldId, "instance", null),
                new LeaveGroupRequest.Member("", "other", null),
                new LeaveGroupRequest.Member("", "instance", null))),
        5);
    probeGroup("static", "", -1);
  }

  private void runConsumerGroup() throws IOException {
    var join =
        new ConsumerGroupHeartbeatRequest(
            "modern", "first", 0, null, null, 30_000, List.of(TOPIC), null, "range", List.of());
    for (var invalid :
        List.<UnaryOperator<ConsumerGroupHeartbeatRequestBuilder>>of(
            request -> request.setGroupId(""),
            request -> request.setMemberId(""),
            request -> request.setMemberEpoch(-2),
            request -> request.setMemberEpoch(-3),
            request -> request.setRebalanceTimeoutMs(-1),
            request -> request.setTopicPartitions(null),
            request -> request.setSubscribedTopicNames(null),
            request -> request.setServerAssignor("other"),
            request -> request.setSubscribedTopicRegex("("),
            // With an epoch above 0, Towline lets the member of an absent group join again.
            request -> request.setMemberEpoch(-1))) {
      send(invalid.apply(new ConsumerGroupHeartbeatRequestBuilder(join)).build(), 1);
    }
    int epoch = send(join, 1).memberEpoch();
    send(
        new ConsumerGroupHeartbeatRequestBuilder()
            .setGroupId("modern")
            .setMemberId("first")
            .setMemberEpoch(epoch)
            .build(),
        1);
    send(new ConsumerGroupHeartbeatRequestBuilder(join).setMemberEpoch(epoch + 1).build(), 1);
    send(
        new ConsumerGroupHeartbeatRequestBuilder(join)
            .setMemberId("nobody")
            .setMemberEpoch(epoch)
            .build(),
        1);
    commitOffset("modern", "first", epoch + 1, 9);
    commitOffset("modern", "first", epoch - 1, 9);
    send(
        new OffsetFetchRequestBuilder()
            .setGroups(List.of(new OffsetFetchRequest.Group("modern", "first", epoch + 1, null)))
            .build(),
        9);
    send(new ListGroupsRequest(List.of(), List.of("consumer")), 5);
    probeGroup("modern", "first", epoch);
  }

  /**
   * Sends each request that names a group, ending with those that remove the member and the group.
   */
  private void probeGroup(String groupId, String memberId, int generation) throws IOException {
    send(new DescribeGroupsRequest(List.of(groupId), true), 5);
    send(new DescribeGroupsRequest(List.of(groupId), true), 6);
    send(new ConsumerGroupDescribeRequest(List.of(groupId), true), 1);
    send(new HeartbeatRequest(groupId, generation, memberId, null), 4);
    var sync = new SyncGroupRequest(groupId, generation, memberId, null, null, null, List.of());
    send(sync, 4);
    send(sync, 5);
    commitOffset(groupId, memberId, generation, 8);
    commitOffset(groupId, memberId, generation, 9);
    fetchOffsets(groupId, 9);
    send(
        new OffsetDeleteRequest(
            groupId,
            List.of(
                new OffsetDeleteRequest.Topic(
                    TOPIC,
                    List.of(
                        new OffsetDeleteRequest.Partition(0),
                        new OffsetDeleteRequest.Partition(9))))),
        0);
    send(new DeleteGroupsRequest(List.of(groupId)), 2);
    send(new LeaveGroupRequest(groupId, memberId, List.of()), 2);
    send(
        new LeaveGroupRequest(
            groupId, "", List.of(new LeaveGroupRequest.Member(memberId, null, null))),
        5);
    fetchOffsets(groupId, 9);
  }

  private void commitOffset(String groupId, String memberId, int generation, int version)
      throws IOException {
    send(
        new OffsetCommitRequest(
            groupId,
            generation,
            memberId,
            null,
            -1,
            List.of(
                new OffsetCommitRequest.Topic(
                    TOPIC,
                    topicId,
                    List.of(new OffsetCommitRequest.Partition(0, version, -1, "note"))))),
        version);
  }

  private void fetchOffsets(String groupId, int version) throws IOException {
    int[] partitions = {0, 1, 2};
    send(
        new OffsetFetchRequest(
            groupId,
            List.of(new OffsetFetchRequest.NamedTopic(TOPIC, partitions)),
            List.of(
                new OffsetFetchRequest.Group(
                    groupId,
                    null,
                    -1,
                    List.of(
                        new OffsetFetchRequest.Topic(TOPIC, topicId, partitions),
                        new OffsetFetchRequest.Topic("unknown", new Uuid(5, 5), new int[1])))),
            false),
        version);
  }

  private static JoinGroupRequest createJoin(String groupId, String instanceId) {
    // Version 0, one topic, null user data.
    byte[] subscription =
        HexFormat.of()
            .parseHex(
                "0000"
                    + "00000001"
                    + "0006"
                    + HexFormat.of().formatHex(TOPIC.getBytes(StandardCharsets.UTF_8))
                    + "ffffffff");
    return new JoinGroupRequest(
        groupId,
        60_000,
        60_000,
        "",
        instanceId,
        "consumer",
        List.of(new JoinGroupRequest.Protocol("range", subscription)),
        null);
  }

  private <R extends Response> R send(Request<R> request, int version) throws IOException {
    R response = connection.send(request, version);
    var text =
        new MessageText(id -> id.equals(topicId) ? TOPIC : id.toString(), Set.of("errorMessage"));
    // A member id ends in a random suffix.
    transcript.add(
        "%d v%d %s"
            .formatted(
                transcript.size(),
                version,
                text.print(response).replaceAll("-[\\w-]{22,}", "-ID")));
    return response;
  }
}
