package io.towline.coordinator;

import static io.towline.coordinator.CoordinatorHarness.GROUP;
import static io.towline.coordinator.CoordinatorHarness.TOPIC;
import static io.towline.coordinator.CoordinatorHarness.getError;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.record.ConsumerAssignment;
import io.towline.coordinator.record.ConsumerProtocol;
import io.towline.coordinator.record.ConsumerSubscription;
import io.towline.coordinator.record.ConsumerSubscriptionCodec;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.shard.Coordinator;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.WireWriter;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatResponse;
import io.towline.protocol.message.group.HeartbeatRequest;
import io.towline.protocol.message.group.JoinGroupRequest;
import io.towline.protocol.message.group.JoinGroupResponse;
import io.towline.protocol.message.group.SyncGroupRequest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Classic and KIP-848 members in one group. */
class GroupConversionTest {
  private static final int TIMEOUT_MS = 30_000;

  private final CoordinatorHarness harness = new CoordinatorHarness();
  private List<String> protocolNames = List.of("range", "sticky");

  @Test
  void admitsADynamicClassicMemberOnlyWithItsMemberId() {
    assertThat(sendConsumerHeartbeat(0, null)).isCompleted();

    JoinGroupResponse first = joinGroup(4, "", null).resultNow();

    assertThat(first.errorCode()).isEqualTo(ErrorCode.MEMBER_ID_REQUIRED.code());
    assertThat(harness.readValues(RecordType.MEMBER)).hasSize(1);
    assertThat(joinGroup(4, first.memberId(), null).resultNow().errorCode()).isZero();
  }

  @Test
  void assignsThePartitionsThatTheClassicLeaderDidNotKnow() {
    syncGroup(joinGroup(3, "", "instance").resultNow(), 0, 1);

    assertThat(listPartitions(sendConsumerHeartbeat(0, "instance").resultNow())).hasSize(6);
  }

  @Test
  void assignsARevokedPartitionOnlyAfterItsOwnerHasRejoined() {
    JoinGroupResponse owner = joinGroup(3, "", null, 0, 1, 2, 3, 4, 5).resultNow();
    syncGroup(owner, 0, 1, 2);

    ConsumerGroupHeartbeatResponse joined = sendConsumerHeartbeat(0, null).resultNow();
    assertThat(listPartitions(joined)).isEmpty();

    assertThat(joinGroup(3, owner.memberId(), null, 0, 1, 2)).isCompleted();
    assertThat(listPartitions(sendConsumerHeartbeat(joined.memberEpoch(), null).resultNow()))
        .containsExactly(3, 4, 5);
  }

  @Test
  void endsARebalanceThatWaitsForThePredecessorOfAJoiningMember() {
    syncGroup(joinGroup(3, "", "instance").resultNow(), 0, 1, 2, 3, 4, 5);
    var other = joinGroup(3, "", null);

    assertThat(sendConsumerHeartbeat(0, "instance")).isCompletedExceptionally();

    assertThat(other).isCompleted();
    syncGroup(other.resultNow(), 0, 1, 2, 3, 4, 5);
    assertThat(sendConsumerHeartbeat(0, "instance")).isCompleted();
  }

  @Test
  void returnsToTheClassicProtocolAfterTheLastConsumerMemberLeaves() {
    JoinGroupResponse classic =
        joinGroup(3, leaveOnlyAClassicMember().memberId(), null).resultNow();

    assertThat(sendClassicHeartbeat(classic)).isCompletedWithValue(ErrorCode.REBALANCE_IN_PROGRESS);

    harness.failOver();
    assertThat(sendClassicHeartbeat(classic)).isCompletedWithValue(ErrorCode.REBALANCE_IN_PROGRESS);
    assertThat(harness.commit(classic.memberId(), classic.generationId(), 0, 5)).isCompleted();
    assertThat(joinGroup(3, classic.memberId(), null).resultNow().leader())
        .isEqualTo(classic.memberId());
    harness.failOver();
    assertThat(harness.run(GroupShard::listGroups).resultNow().getFirst().groupType())
        .isEqualTo("classic");
  }

  @Test
  void makesAFormerMemberRejoinIfItsGroupHasBecomeClassic() {
    JoinGroupResponse classic =
        joinGroup(3, leaveOnlyAClassicMember().memberId(), null).resultNow();
    assertThat(sendClassicHeartbeat(classic)).isCompleted();

    assertThat(getError(sendConsumerHeartbeat(2, null))).isEqualTo(ErrorCode.UNKNOWN_MEMBER_ID);
  }

  @Test
  void writesNothingForAClassicHeartbeatBelowTheMinimumIsr() {
    JoinGroupResponse classic = leaveOnlyAClassicMember();
    harness.isBelowMinIsr = true;

    assertThat(sendClassicHeartbeat(classic)).isCompletedWithValue(ErrorCode.NONE);
  }

  @Test
  void staysAConsumerGroupWhileAClassicMemberIsDown() {
    assertThat(sendConsumerHeartbeat(0, null)).isCompleted();
    String liveId = joinGroup(3, "", null).resultNow().memberId();
    assertThat(joinGroup(3, "", "down")).isCompleted();
    JoinGroupResponse live = joinGroup(3, liveId, null).resultNow();
    assertThat(sendConsumerHeartbeat(-1, null)).isCompleted();

    assertThat(sendClassicHeartbeat(live)).isCompleted();

    assertThat(joinGroup(3, liveId, null)).isCompleted();
    assertThat(sendConsumerHeartbeat(0, null)).isCompleted();
  }

  @Test
  void keepsAllProtocolsOfAMemberInTheConversionToClassic() {
    JoinGroupResponse classic =
        joinGroup(3, leaveOnlyAClassicMember().memberId(), null).resultNow();
    assertThat(sendClassicHeartbeat(classic)).isCompleted();

    protocolNames = List.of("sticky");

    assertThat(getError(joinGroup(3, "", null))).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void rebalancesIfAStaticMemberRestartsDuringItsRevocation() {
    JoinGroupResponse owner = joinGroup(3, "", "instance", 0, 1, 2, 3, 4, 5).resultNow();
    syncGroup(owner, 0, 1, 2);

    assertThat(joinGroup(3, "", "instance").resultNow().generationId())
        .isEqualTo(owner.generationId() + 1);
  }

  private JoinGroupResponse leaveOnlyAClassicMember() {
    assertThat(sendConsumerHeartbeat(0, null)).isCompleted();
    JoinGroupResponse classic = joinGroup(3, "", null).resultNow();
    assertThat(sendConsumerHeartbeat(-1, null)).isCompleted();
    return classic;
  }

  private CompletableFuture<ErrorCode> sendClassicHeartbeat(JoinGroupResponse member) {
    var request = new HeartbeatRequest(GROUP, member.generationId(), member.memberId(), null);
    CompletableFuture<ErrorCode> response =
        harness.coordinator.runAfterLoad(
            GROUP,
            Coordinator.Access.READ,
            shard ->
                CompletableFuture.completedFuture(
                    shard.getConsumerGroups().handleHeartbeat(request)));
    harness.advance(0);
    return response;
  }

  private static List<Integer> listPartitions(ConsumerGroupHeartbeatResponse response) {
    return response.assignment().topicPartitions().stream()
        .flatMap(topic -> Arrays.stream(topic.partitions()).boxed())
        .toList();
  }

  private void syncGroup(JoinGroupResponse leader, int... partitions) {
    byte[] assignment =
        ConsumerProtocol.writeAssignment(
            new ConsumerAssignment(List.of(new ConsumerAssignment.Topic(TOPIC, partitions)), null));
    var request =
        new SyncGroupRequest(
            GROUP,
            leader.generationId(),
            leader.memberId(),
            null,
            null,
            null,
            List.of(new SyncGroupRequest.Assignment(leader.memberId(), assignment)));
    assertThat(harness.runDeferred(shard -> shard.getConsumerGroups().sync(request))).isCompleted();
  }

  private CompletableFuture<JoinGroupResponse> joinGroup(
      int version, String memberId, String instanceId, int... ownedPartitions) {
    var writer = new WireWriter();
    writer.writeShort((short) 1);
    ConsumerSubscriptionCodec.INSTANCE.write(
        writer,
        new ConsumerSubscription(
            List.of(TOPIC),
            null,
            List.of(new ConsumerAssignment.Topic(TOPIC, ownedPartitions)),
            -1,
            null),
        (short) 1);
    ByteBuffer encoded = writer.toBuffer();
    var subscription = new byte[encoded.remaining()];
    encoded.get(subscription);
    var request =
        new JoinGroupRequest(
            GROUP,
            TIMEOUT_MS,
            TIMEOUT_MS,
            memberId,
            instanceId,
            "consumer",
            protocolNames.stream()
                .map(name -> new JoinGroupRequest.Protocol(name, subscription))
                .toList(),
            null);
    return harness.runDeferred(
        shard -> shard.getConsumerGroups().join(request, CoordinatorHarness.createClient(version)));
  }

  private CompletableFuture<ConsumerGroupHeartbeatResponse> sendConsumerHeartbeat(
      int epoch, String instanceId) {
    var request =
        new ConsumerGroupHeartbeatRequest(
            GROUP,
            "consumer",
            epoch,
            instanceId,
            null,
            TIMEOUT_MS,
            List.of(TOPIC),
            null,
            null,
            List.of());
    return harness.run(shard ->
        shard.getConsumerGroups().handleHeartbeat(request, CoordinatorHarness.createClient(1)));
  }
}
