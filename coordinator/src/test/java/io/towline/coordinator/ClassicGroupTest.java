package io.towline.coordinator;

import static io.towline.coordinator.CoordinatorHarness.GROUP;
import static io.towline.coordinator.CoordinatorHarness.getError;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.shard.Coordinator;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.HeartbeatRequest;
import io.towline.protocol.message.group.JoinGroupRequest;
import io.towline.protocol.message.group.JoinGroupResponse;
import io.towline.protocol.message.group.SyncGroupRequest;
import io.towline.protocol.message.group.SyncGroupResponse;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClassicGroupTest {
  private static final int SESSION_MS = 10_000;
  private static final int REBALANCE_MS = 30_000;

  private CoordinatorHarness harness =
      new CoordinatorHarness(
          "group.max.size=3",
          "offsets.retention.minutes=1",
          "offsets.retention.check.interval.ms=1000");

  @Test
  void waitsForAllMembersAndDeliversTheLeadersAssignment() {
    String first = stabilizeFirstMember(null);
    var second = join("", null, "range");
    assertThat(second).isNotDone();
    assertThat(sendHeartbeat(first, 1)).isEqualTo(ErrorCode.REBALANCE_IN_PROGRESS);
    assertThat(getError(harness.commit(first, 1, 0, 5))).isEqualTo(ErrorCode.NONE);

    JoinGroupResponse leader = join(first, null, "sticky", "range").resultNow();
    assertThat(leader.protocolName()).isEqualTo("range");
    assertThat(leader.members()).hasSize(2);
    assertThat(second.resultNow().members()).isEmpty();
    assertThat(getError(harness.commit(first, 2, 0, 6))).isEqualTo(ErrorCode.REBALANCE_IN_PROGRESS);
    String follower = second.resultNow().memberId();
    var followerSync = sync(follower, 2);
    assertThat(followerSync).isNotDone();
    assertThat(sync(first, 2, new SyncGroupRequest.Assignment(follower, new byte[] {4})))
        .isCompleted();
    assertThat(followerSync.resultNow().assignment()).containsExactly(4);

    harness.failOver();
    assertThat(sync(follower, 2).resultNow().assignment()).containsExactly(4);
    assertThat(getError(harness.commit(first, 1, 0, 7))).isEqualTo(ErrorCode.ILLEGAL_GENERATION);
    assertThat(getError(harness.commit("", -1, 0, 7))).isEqualTo(ErrorCode.UNKNOWN_MEMBER_ID);
  }

  @Test
  void refusesAWaitingJoinOnceDeposed() {
    String first = stabilizeFirstMember(null);
    var second = join("", null, "range");
    harness.advance(4000);
    assertThat(second).isNotDone();

    harness.isDeposed = true;
    harness.advance(3000);
    assertThat(getError(second)).isEqualTo(ErrorCode.NOT_COORDINATOR);

    harness.isDeposed = false;
    assertThat(join(first, null, "range").resultNow().members()).hasSize(2);
  }

  @Test
  void gathersTheFirstMembersInOneGeneration() {
    harness = new CoordinatorHarness("group.initial.rebalance.delay.ms=3000");
    var first = join("", null, "range");
    harness.advance(2000);
    assertThat(join("", null, "range")).isNotDone();
    harness.advance(2999);
    assertThat(first).isNotDone();
    harness.advance(1);
    assertThat(first.resultNow().members()).hasSize(2);
  }

  @Test
  void removesAMemberThatHeartbeatsButNeverRejoins() {
    String first = stabilizeFirstMember(null);
    var second = join("", null, "range");
    keepAlive(first, 1, REBALANCE_MS);
    assertThat(second.resultNow().members()).hasSize(1);
    assertThat(sendHeartbeat(first, 1)).isEqualTo(ErrorCode.UNKNOWN_MEMBER_ID);
  }

  @Test
  void removesALeaderThatNeverAssigns() {
    String first = join("", null, "range").resultNow().memberId();
    keepAlive(first, 1, REBALANCE_MS);
    assertThat(sendHeartbeat(first, 1)).isEqualTo(ErrorCode.UNKNOWN_MEMBER_ID);
  }

  @Test
  void keepsOffsetsWhileAMemberLivesAndForTheRetentionAfterwards() {
    String first = stabilizeFirstMember(null);
    assertThat(harness.commit(first, 1, 0, 5)).isCompleted();
    keepAlive(first, 1, 120_000);
    assertThat(harness.run(shard -> shard.deleteGroup(GROUP)))
        .isCompletedWithValue(ErrorCode.NON_EMPTY_GROUP);
    harness.advance(SESSION_MS + 50_000);
    assertThat(harness.fetchOffset()).isCompletedWithValue(5L);
    harness.advance(20_000);
    assertThat(harness.fetchOffset()).isCompletedWithValue(-1L);
  }

  @Test
  void replacesAndFencesAStaticMemberWithoutARebalance() {
    String old = stabilizeFirstMember("instance");
    JoinGroupResponse replacement = join("", "instance", "range").resultNow();
    assertThat(replacement.generationId()).isEqualTo(1);
    assertThat(replacement.leader()).isEqualTo(old);
    harness.failOver();
    assertThat(sync(replacement.memberId(), 1).resultNow().assignment()).containsExactly(1);
    assertThat(getError(join(old, "instance", "range"))).isEqualTo(ErrorCode.FENCED_INSTANCE_ID);
  }

  @Test
  void keepsTheIdThatAStaticMemberGotDuringARebalanceAcrossAFailover() {
    stabilizeFirstMember("instance");
    assertThat(join("", null, "range")).isNotDone();
    String memberId = join("", "instance", "range").resultNow().memberId();

    harness.failOver();

    assertThat(getError(join(memberId, "instance", "range"))).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void keepsTheIdThatAStaticMemberGotAfterItsExpiryAcrossAFailover() {
    String leader = stabilizeFirstMember(null);
    assertThat(join("", "instance", "range")).isNotDone();
    assertThat(join(leader, null, "range")).isCompleted();
    assertThat(sync(leader, 2)).isCompleted();
    keepAlive(leader, 2, SESSION_MS + 1000);
    var returned = join("", "instance", "range");
    assertThat(join(leader, null, "range")).isCompleted();

    harness.failOver();

    assertThat(getError(join(returned.resultNow().memberId(), "instance", "range")))
        .isEqualTo(ErrorCode.NONE);
  }

  @ParameterizedTest
  @CsvSource({"sticky, NONE", "other, INCONSISTENT_GROUP_PROTOCOL"})
  void learnsTheProtocolsOfRestoredMembersBeforeItRefusesAJoin(
      String protocol, ErrorCode expectedError) {
    String first = join("", null, "range", "sticky").resultNow().memberId();
    assertThat(sync(first, 1)).isCompleted();
    harness.failOver();

    assertThat(getError(join("", null, protocol)))
        .isEqualTo(ErrorCode.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(sendHeartbeat(first, 1)).isEqualTo(ErrorCode.REBALANCE_IN_PROGRESS);
    assertThat(join(first, null, "range", "sticky")).isCompleted();

    assertThat(getError(join("", null, protocol))).isEqualTo(expectedError);
  }

  /** T-81. The rebalance would wait for a static member that is absent. */
  @ParameterizedTest
  @CsvSource({"sticky, NONE", "other, INCONSISTENT_GROUP_PROTOCOL"})
  void learnsTheProtocolsOfStaticMembersOnceAllHaveSentAHeartbeat(
      String protocol, ErrorCode expectedError) {
    String first = join("", "first", "range", "sticky").resultNow().memberId();
    var secondJoin = join("", "second", "range", "sticky");
    assertThat(join(first, "first", "range", "sticky")).isCompleted();
    String second = secondJoin.resultNow().memberId();
    assertThat(sync(first, 2)).isCompleted();
    harness.failOver();
    assertThat(sendHeartbeat(second, 2)).isEqualTo(ErrorCode.NONE);

    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(sendHeartbeat(first, 2)).isEqualTo(ErrorCode.NONE);
      assertThat(getError(join("", null, protocol)))
          .isEqualTo(ErrorCode.COORDINATOR_LOAD_IN_PROGRESS);
    }
    assertThat(sendHeartbeat(second, 2)).isEqualTo(ErrorCode.REBALANCE_IN_PROGRESS);
    assertThat(join(first, "first", "range", "sticky")).isNotDone();
    assertThat(join(second, "second", "range", "sticky")).isCompleted();

    assertThat(getError(join("", null, protocol))).isEqualTo(expectedError);
  }

  @Test
  void refusesAnIncompatibleOrSurplusMember() {
    stabilizeFirstMember(null);
    assertThat(getError(join("", null, "other"))).isEqualTo(ErrorCode.INCONSISTENT_GROUP_PROTOCOL);
    assertThat(getError(join("unknown", null, "range"))).isEqualTo(ErrorCode.UNKNOWN_MEMBER_ID);
    assertThat(List.of(join("", null, "range"), join("", null, "range"), join("", null, "range")))
        .map(CoordinatorHarness::getError)
        .containsExactly(ErrorCode.NONE, ErrorCode.NONE, ErrorCode.GROUP_MAX_SIZE_REACHED);
  }

  @ParameterizedTest
  @CsvSource({"false, UNKNOWN_MEMBER_ID", "true, COORDINATOR_NOT_AVAILABLE"})
  void confirmsNoHeartbeatDuringALoad(boolean isLoadStalled, ErrorCode expectedError) {
    String first = stabilizeFirstMember(null);
    harness.isLoadStalled = isLoadStalled;
    harness.holdAppends();
    assertThat(harness.commit(first, 1, 0, 5)).isNotDone();
    harness.releaseAppends(ErrorCode.REQUEST_TIMED_OUT);

    var response =
        harness.coordinator.runAfterLoad(
            GROUP,
            Coordinator.Access.READ,
            shard ->
                CompletableFuture.completedFuture(
                    shard
                        .getConsumerGroups()
                        .handleHeartbeat(new HeartbeatRequest(GROUP, 1, "expired", null))));
    harness.advance(1000);

    assertThat(getError(response)).isEqualTo(expectedError);
  }

  private String stabilizeFirstMember(String instanceId) {
    String memberId = join("", instanceId, "range").resultNow().memberId();
    assertThat(sync(memberId, 1, new SyncGroupRequest.Assignment(memberId, new byte[] {1})))
        .isCompleted();
    return memberId;
  }

  private void keepAlive(String memberId, int generation, int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 1000) {
      assertThat(sendHeartbeat(memberId, generation)).isNotEqualTo(ErrorCode.UNKNOWN_MEMBER_ID);
      harness.advance(1000);
    }
  }

  private CompletableFuture<JoinGroupResponse> join(
      String memberId, String instanceId, String... protocols) {
    var request =
        new JoinGroupRequest(
            GROUP,
            SESSION_MS,
            REBALANCE_MS,
            memberId,
            instanceId,
            "consumer",
            Arrays.stream(protocols)
                .map(name -> new JoinGroupRequest.Protocol(name, new byte[0]))
                .toList(),
            null);
    return harness.runDeferred(
        shard -> shard.getConsumerGroups().join(request, CoordinatorHarness.createClient(3)));
  }

  private CompletableFuture<SyncGroupResponse> sync(
      String memberId, int generation, SyncGroupRequest.Assignment... assignments) {
    return harness.runDeferred(shard ->
        shard
            .getConsumerGroups()
            .sync(
                new SyncGroupRequest(
                    GROUP, generation, memberId, null, null, null, List.of(assignments))));
  }

  private ErrorCode sendHeartbeat(String memberId, int generation) {
    var response =
        harness.run(shard ->
            shard
                .getConsumerGroups()
                .handleHeartbeat(new HeartbeatRequest(GROUP, generation, memberId, null)));
    return response.isCompletedExceptionally() ? getError(response) : response.resultNow();
  }
}
