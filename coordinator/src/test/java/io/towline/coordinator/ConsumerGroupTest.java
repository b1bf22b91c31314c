package io.towline.coordinator;

import static io.towline.coordinator.CoordinatorHarness.GROUP;
import static io.towline.coordinator.CoordinatorHarness.PARTITION_COUNT;
import static io.towline.coordinator.CoordinatorHarness.TOPIC;
import static io.towline.coordinator.CoordinatorHarness.TOPIC_ID;
import static io.towline.coordinator.CoordinatorHarness.getError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.towline.coordinator.shard.GroupClient;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.ConsumerGroupDescribeResponse;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatResponse;
import io.towline.protocol.message.group.JoinGroupRequest;
import io.towline.protocol.message.group.JoinGroupRequestBuilder;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.OffsetFetchRequest;
import io.towline.protocol.message.group.TopicPartitions;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConsumerGroupTest {
  private static final int REBALANCE_MS = 20_000;

  private CoordinatorHarness harness = new CoordinatorHarness();

  /** A client that applies each assignment at once and reports it in its next heartbeat. */
  private final class Member {
    final String id;
    String instanceId;
    String regex;
    String assignor;
    int epoch;
    List<TopicPartitions> owned = List.of();

    Member(String id) {
      this.id = id;
    }

    CompletableFuture<ConsumerGroupHeartbeatResponse> send() {
      var request =
          new ConsumerGroupHeartbeatRequest(
              GROUP,
              id,
              epoch,
              instanceId,
              null,
              REBALANCE_MS,
              regex == null ? List.of(TOPIC) : List.of(),
              regex,
              assignor,
              owned);
      return harness.run(shard ->
          shard.getConsumerGroups().handleHeartbeat(request, CoordinatorHarness.createClient(1)));
    }

    Member sendHeartbeat() {
      return apply(send().resultNow());
    }

    Member apply(ConsumerGroupHeartbeatResponse response) {
      epoch = response.memberEpoch();
      owned = response.assignment() == null ? List.of() : response.assignment().topicPartitions();
      return this;
    }

    Member fetchOffsets() {
      var request = new OffsetFetchRequest.Group(GROUP, id, epoch, null);
      assertThat(
              harness.run(
                  shard -> shard.fetchOffsets(request, true, CoordinatorHarness.createClient(9))))
          .isCompleted();
      return this;
    }

    ErrorCode commitInTransaction(String topicName, int partition) {
      var topic =
          new OffsetCommitRequest.Topic(
              topicName,
              harness.getMetadata().getTopic(topicName).id(),
              List.of(new OffsetCommitRequest.Partition(partition, 5, -1, null)));
      return getError(
          harness.commitInTransaction(
              new OffsetCommitRequest(GROUP, epoch, id, null, -1, List.of(topic)), 1, 1));
    }

    List<Integer> getPartitions() {
      return owned.stream().flatMap(topic -> Arrays.stream(topic.partitions()).boxed()).toList();
    }
  }

  /** T-683. */
  @Test
  void describesThePartitionsThatAwaitRevocation() {
    Member first = new Member("first").sendHeartbeat();
    List<Integer> heldPartitions = first.getPartitions();
    new Member("second").sendHeartbeat();
    assertThat(first.sendHeartbeat().getPartitions()).hasSizeLessThan(heldPartitions.size());

    var group = harness.run(shard -> shard.describeConsumerGroup(GROUP)).join();

    assertThat(group.members().getFirst().assignment().topicPartitions())
        .flatMap(topic -> Arrays.stream(topic.partitions()).boxed().toList())
        .isEqualTo(heldPartitions);
  }

  @Test
  void neverGivesAPartitionToTwoMembersUnderLostResponsesAndFailovers() {
    for (int seed = 0; seed < 100; seed++) {
      harness = new CoordinatorHarness();
      var random = new SplittableRandom(seed);
      var members = new ArrayList<>(List.of(new Member("first")));
      for (int step = 0; step < 150; step++) {
        Member member = members.get(random.nextInt(members.size()));
        int choice = random.nextInt(12);
        if (choice == 0) {
          members.add(new Member("member-" + step));
          members.getLast().assignor = random.nextInt(4) == 0 ? "range" : null;
        } else if (choice == 1 && members.size() > 1) {
          member.epoch = -1;
          assertThat(member.send()).isDone();
          members.remove(member);
        } else if (choice == 2) {
          harness.failOver();
        } else if (choice == 3) {
          assertThat(member.send()).isDone();
        } else {
          heartbeatOrRejoin(member);
        }
        assertThat(members.stream().flatMap(each -> each.getPartitions().stream()))
            .as("seed=%d", seed)
            .doesNotHaveDuplicates();
      }
      IntStream.range(0, 4).forEach(_ -> members.forEach(this::heartbeatOrRejoin));
      assertThat(members.stream().flatMap(each -> each.getPartitions().stream()))
          .as("seed=%d", seed)
          .containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5);
      assertThat(describeGroup().groupState()).isEqualTo("Stable");
    }
  }

  @Test
  void removesAMemberThatDoesNotRevokeInTime() {
    Member slow = new Member("slow").sendHeartbeat();
    Member waiting = new Member("waiting").sendHeartbeat();
    assertThat(slow.send()).isCompleted();
    harness.failOver();
    harness.advance(REBALANCE_MS - 1);
    assertThat(slow.send()).isCompleted();
    assertThat(waiting.sendHeartbeat().getPartitions()).isEmpty();
    harness.advance(1);
    assertThat(waiting.sendHeartbeat().getPartitions()).hasSize(PARTITION_COUNT);
    assertThat(getError(slow.send())).isEqualTo(ErrorCode.UNKNOWN_MEMBER_ID);
  }

  @Test
  void acceptsAnOldEpochsCommitOnlyForAPartitionThatNeverMoved() {
    Member first = new Member("first").sendHeartbeat();
    int oldEpoch = first.epoch;
    new Member("second").sendHeartbeat();
    first.sendHeartbeat().sendHeartbeat();
    assertThat(first.getPartitions()).containsExactly(0, 1, 2);
    assertThat(getError(harness.commit(first.id, oldEpoch, 0, 5))).isEqualTo(ErrorCode.NONE);
    assertThat(getError(harness.commit(first.id, oldEpoch, 5, 5)))
        .isEqualTo(ErrorCode.STALE_MEMBER_EPOCH);
  }

  @Test
  void acceptsATransactionalCommitOnlyUntilTheMemberHasReleasedThePartition() {
    harness.createTopic("unsubscribed", new Uuid(2, 2), 1);
    Member first = new Member("first").sendHeartbeat();
    Member second = new Member("second").sendHeartbeat();
    assertThat(first.sendHeartbeat().getPartitions()).containsExactly(0, 1, 2);
    harness.failOver();
    assertThat(first.commitInTransaction(TOPIC, 5)).isEqualTo(ErrorCode.NONE);

    first.sendHeartbeat();
    assertThat(first.commitInTransaction(TOPIC, 5)).isEqualTo(ErrorCode.STALE_MEMBER_EPOCH);
    second.sendHeartbeat();

    assertThat(first.commitInTransaction(TOPIC, 5)).isEqualTo(ErrorCode.STALE_MEMBER_EPOCH);
    assertThat(second.commitInTransaction(TOPIC, 5)).isEqualTo(ErrorCode.NONE);
    assertThat(first.commitInTransaction(TOPIC, 0)).isEqualTo(ErrorCode.NONE);
    assertThat(first.commitInTransaction("unsubscribed", 0)).isEqualTo(ErrorCode.NONE);
    assertThat(getError(harness.commit(first.id, first.epoch, 5, 5))).isEqualTo(ErrorCode.NONE);
  }

  @ParameterizedTest
  @CsvSource({
    "true, client, 0, NONE",
    "true, client, 1, STALE_MEMBER_EPOCH",
    "false, client, 0, NONE",
    "false, client, 1, STALE_MEMBER_EPOCH",
    "false, monitor, 0, STALE_MEMBER_EPOCH"
  })
  void refusesOneTransactionOfAnExpiredMemberUnlessItHasFetchedOffsets(
      boolean hasMemberId, String clientId, int fetchedPartition, ErrorCode expectedError) {
    Member member = rejoinAfterExpiry();
    var topics =
        List.of(new OffsetFetchRequest.Topic(TOPIC, Uuid.ZERO, new int[] {fetchedPartition}));
    var request =
        hasMemberId
            ? new OffsetFetchRequest.Group(GROUP, member.id, member.epoch, topics)
            : new OffsetFetchRequest.Group(GROUP, null, -1, topics);
    var client =
        new GroupClient(clientId, "/127.0.0.1", (short) 9, CompletableFuture::completedFuture);
    assertThat(harness.run(shard -> shard.fetchOffsets(request, true, client))).isCompleted();
    harness.advance(1);
    harness.failOver();

    assertThat(member.commitInTransaction(TOPIC, 0)).isEqualTo(expectedError);
    // The producer's retry after a lost response.
    assertThat(member.commitInTransaction(TOPIC, 0)).isEqualTo(expectedError);
    harness.writeMarker(1, false);
    assertThat(member.commitInTransaction(TOPIC, 0)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void makesAnExpiredMemberRejoinIfItsGroupWasDeleted() {
    Member member = new Member("member").sendHeartbeat();
    harness.advance(45_000);
    assertThat(harness.run(shard -> shard.deleteGroup(GROUP))).isCompletedWithValue(ErrorCode.NONE);

    assertThat(getError(member.send())).isEqualTo(ErrorCode.UNKNOWN_MEMBER_ID);
  }

  @Test
  void refusesATransactionalCommitOfAnExpiredMemberAfterAFailover() {
    Member member = rejoinAfterExpiry();
    harness.failOver();

    assertThat(member.commitInTransaction(TOPIC, 0)).isEqualTo(ErrorCode.STALE_MEMBER_EPOCH);
  }

  @Test
  void refusesTheFirstTransactionOfEachRegainedPartition() {
    Member member = rejoinAfterExpiry();
    assertThat(member.commitInTransaction(TOPIC, 0)).isEqualTo(ErrorCode.STALE_MEMBER_EPOCH);
    harness.writeMarker(1, false);

    assertThat(member.commitInTransaction(TOPIC, 1)).isEqualTo(ErrorCode.STALE_MEMBER_EPOCH);
  }

  @Test
  void keepsTheAssignmentEpochOfARegainedPartitionAcrossAFailover() {
    Member member = rejoinAfterExpiry();
    int assignmentEpoch = member.epoch;
    new Member("second").sendHeartbeat();
    assertThat(member.sendHeartbeat().sendHeartbeat().epoch).isGreaterThan(assignmentEpoch);
    harness.failOver();

    assertThat(getError(harness.commit(member.id, assignmentEpoch, 0, 5)))
        .isEqualTo(ErrorCode.NONE);
    assertThat(getError(harness.commit(member.id, assignmentEpoch - 1, 0, 5)))
        .isEqualTo(ErrorCode.STALE_MEMBER_EPOCH);
  }

  // Expected to fail: journal/bugs/transactions/T-084-commit-of-regained-partition.md
  @Test
  void refusesATransactionalCommitOfAnExpiredMemberThatRejoinsAtAnotherCoordinator() {
    Member member = expireMember();
    harness.failOver();
    assertThat(member.sendHeartbeat().getPartitions()).contains(0);

    ErrorCode error = member.commitInTransaction(TOPIC, 0);

    assertThatThrownBy(() -> assertThat(error).isEqualTo(ErrorCode.STALE_MEMBER_EPOCH))
        .hasMessageContaining("but was: NONE");
  }

  // Expected to fail: journal/bugs/transactions/T-084-commit-of-regained-partition.md
  @Test
  void acceptsTheFirstTransactionOfAnExpiredMemberThatSeeksOnAssignment() {
    // A seek sends no request.
    Member member = rejoinAfterExpiry();

    ErrorCode error = member.commitInTransaction(TOPIC, 0);

    assertThatThrownBy(() -> assertThat(error).isEqualTo(ErrorCode.NONE))
        .hasMessageContaining("but was: STALE_MEMBER_EPOCH");
  }

  @Test
  void refusesATransactionalCommitOfAPartitionThatWasReleasedAndRegained() {
    Member first = new Member("first").sendHeartbeat().fetchOffsets();
    transferPartitionsTemporarily(first);
    assertThat(first.sendHeartbeat().getPartitions()).contains(5);
    harness.failOver();

    assertThat(first.commitInTransaction(TOPIC, 0)).isEqualTo(ErrorCode.NONE);
    assertThat(first.commitInTransaction(TOPIC, 5)).isEqualTo(ErrorCode.STALE_MEMBER_EPOCH);
  }

  // Expected to fail: journal/bugs/transactions/T-084-commit-of-regained-partition.md
  @Test
  void refusesATransactionalCommitOfAPartitionThatWasRegainedAtAnotherCoordinator() {
    Member first = new Member("first").sendHeartbeat().fetchOffsets();
    transferPartitionsTemporarily(first);
    harness.failOver();
    assertThat(first.sendHeartbeat().getPartitions()).contains(5);

    ErrorCode error = first.commitInTransaction(TOPIC, 5);

    assertThatThrownBy(() -> assertThat(error).isEqualTo(ErrorCode.STALE_MEMBER_EPOCH))
        .hasMessageContaining("but was: NONE");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsTheRegainedPartitionOfAMemberThatSetsItsOwnPositions(boolean failsOver) {
    Member first = new Member("first").sendHeartbeat();
    transferPartitionsTemporarily(first);
    if (failsOver) {
      harness.failOver();
    }

    assertThat(first.sendHeartbeat().commitInTransaction(TOPIC, 5)).isEqualTo(ErrorCode.NONE);
  }

  @ParameterizedTest
  @CsvSource({"false, STALE_MEMBER_EPOCH", "true, NONE"})
  void marksTheNewPartitionsOfAnExpiredMemberUntilItsFirstAbort(
      boolean aborts, ErrorCode expectedError) {
    Member member = rejoinAfterExpiry();
    if (aborts) {
      assertThat(member.commitInTransaction(TOPIC, 0)).isEqualTo(ErrorCode.STALE_MEMBER_EPOCH);
      harness.writeMarker(1, false);
    }
    transferPartitionsTemporarily(member);

    assertThat(member.sendHeartbeat().commitInTransaction(TOPIC, 5)).isEqualTo(expectedError);
  }

  @ParameterizedTest
  @CsvSource({"10000, NONE", "16000, UNKNOWN_MEMBER_ID"})
  void expiresNoSessionWhileTheLeadershipIsUnconfirmed(long delayMs, ErrorCode expectedError) {
    Member member = new Member("member").sendHeartbeat();
    harness.isDeposed = true;
    assertThat(getError(member.send())).isEqualTo(ErrorCode.NOT_COORDINATOR);
    harness.advance(100_000);
    harness.isDeposed = false;
    harness.advance(delayMs);

    assertThat(getError(member.send())).isEqualTo(expectedError);
  }

  @Test
  void keepsAStaticMembersPartitionsUntilItsSessionEnds() {
    Member old = new Member("old");
    Member replacement = new Member("replacement");
    old.instanceId = "instance";
    replacement.instanceId = "instance";
    int epoch = old.sendHeartbeat().epoch;
    assertThat(getError(replacement.send())).isEqualTo(ErrorCode.UNRELEASED_INSTANCE_ID);
    old.epoch = -2;
    old.sendHeartbeat();
    harness.failOver();
    assertThat(replacement.sendHeartbeat().epoch).isEqualTo(epoch);
    assertThat(replacement.getPartitions()).hasSize(PARTITION_COUNT);
    assertThat(getError(old.send())).isEqualTo(ErrorCode.FENCED_INSTANCE_ID);
    harness.advance(45_000);
    assertThat(describeGroup().groupState()).isEqualTo("Empty");
  }

  @Test
  void refusesAReplacementRetriablyUntilTheStaticMemberReachesTheNewCoordinator() {
    Member old = new Member("old");
    Member replacement = new Member("replacement");
    old.instanceId = "instance";
    replacement.instanceId = "instance";
    old.sendHeartbeat();
    harness.failOver();
    assertThat(getError(replacement.send())).isEqualTo(ErrorCode.COORDINATOR_LOAD_IN_PROGRESS);
    old.sendHeartbeat();
    assertThat(getError(replacement.send())).isEqualTo(ErrorCode.UNRELEASED_INSTANCE_ID);

    harness.failOver();
    harness.advance(44_000);
    assertThat(getError(replacement.send())).isEqualTo(ErrorCode.COORDINATOR_LOAD_IN_PROGRESS);
    harness.advance(1_000);
    assertThat(replacement.sendHeartbeat().getPartitions()).hasSize(PARTITION_COUNT);
  }

  @Test
  void matchesOnlyTopicsThatTheMemberMayDescribe() {
    harness.createTopic("events-secret", new Uuid(2, 2), 1);
    Member member = new Member("member");
    member.regex = "ev.*";
    assertThat(member.sendHeartbeat().owned)
        .map(TopicPartitions::topicId)
        .containsExactly(TOPIC_ID);
    harness.createTopic("events-new", new Uuid(3, 3), 1);
    harness.advance(5000);
    assertThat(member.sendHeartbeat().owned)
        .map(TopicPartitions::topicId)
        .containsExactlyInAnyOrder(TOPIC_ID, new Uuid(3, 3));
  }

  @ParameterizedTest
  @ValueSource(strings = {"(", "(((a{1000}){1000}){1000}){1000}", "(a?b?c?d?){1000}"})
  void refusesAnInvalidOrExplosiveRegularExpression(String regex) {
    Member member = new Member("member");
    member.regex = regex;
    assertThat(getError(member.send())).isEqualTo(ErrorCode.INVALID_REGULAR_EXPRESSION);
  }

  @Test
  void survivesADeeplyNestedRegularExpression() {
    Member member = new Member("member");
    member.regex = "(".repeat(2400) + "a" + ")".repeat(2400);
    assertThat(getError(member.send())).isEqualTo(ErrorCode.INVALID_REGULAR_EXPRESSION);
  }

  @Test
  void keepsAnIdleOffsetForTheRetentionAfterItsLastSubscriberLeaves() {
    harness =
        new CoordinatorHarness(
            "offsets.retention.minutes=1",
            "offsets.retention.check.interval.ms=1000",
            "group.consumer.session.timeout.ms=600000");
    Member other = new Member("other");
    other.regex = "unrelated";
    other.sendHeartbeat();
    Member subscriber = new Member("subscriber").sendHeartbeat();
    assertThat(harness.commit(subscriber.id, subscriber.epoch, 0, 5)).isCompleted();
    harness.advance(80_000);

    subscriber.epoch = -1;
    subscriber.sendHeartbeat();
    harness.advance(5_000);
    other.sendHeartbeat();

    harness.advance(50_000);
    assertThat(harness.fetchOffset()).isCompletedWithValue(5L);
    harness.advance(15_000);
    assertThat(harness.fetchOffset()).isCompletedWithValue(-1L);
  }

  @Test
  void computesOneTargetForTheJoinsOfAnAssignmentInterval() {
    harness = new CoordinatorHarness("group.consumer.assignment.interval.ms=1000");
    Member first = new Member("first").sendHeartbeat();
    List<Member> members =
        List.of(first, new Member("second").sendHeartbeat(), new Member("third").sendHeartbeat());
    assertThat(describeGroup().assignmentEpoch()).isEqualTo(first.epoch);

    harness.advance(1000);
    IntStream.range(0, 3).forEach(_ -> members.forEach(Member::sendHeartbeat));

    assertThat(members).allMatch(member -> member.getPartitions().size() == 2);
  }

  @Test
  void revokesAnUnsubscribedTopicWithinAnAssignmentInterval() {
    harness = new CoordinatorHarness("group.consumer.assignment.interval.ms=1000");
    Member member = new Member("member").sendHeartbeat();

    member.regex = "unrelated";

    assertThat(member.sendHeartbeat().getPartitions()).isEmpty();
  }

  /** T-460: the coordinator forgot all but the last 1,024 refused members. */
  @Test
  void refusesATransactionOfAMemberThatExpiredWithThousandsOfOthers() {
    Member member = expireMember();
    for (int index = 0; index < 3_000; index++) {
      Member other = new Member("other-" + index);
      other.epoch = 1;
      assertThat(getError(other.send())).isEqualTo(ErrorCode.UNKNOWN_MEMBER_ID);
    }

    assertThat(member.sendHeartbeat().commitInTransaction(TOPIC, 5))
        .isEqualTo(ErrorCode.STALE_MEMBER_EPOCH);
    harness.writeMarker(1, false);
    assertThat(member.fetchOffsets().sendHeartbeat().commitInTransaction(TOPIC, 5))
        .isEqualTo(ErrorCode.NONE);
  }

  /** T-461: the computation allocated an object for each pair of member and topic. */
  @ParameterizedTest
  @ValueSource(strings = {"uniform", "range"})
  void assignsTheTopicsOfAPatternWithoutMemoryForEachPairOfMemberAndTopic(String assignor) {
    int count = 2_000;
    harness = new CoordinatorHarness("group.consumer.assignment.interval.ms=1000");
    List<Member> members =
        IntStream.range(0, count).mapToObj(index -> new Member("member-" + index)).toList();
    for (Member member : members) {
      member.regex = "raw-.*";
      member.assignor = assignor;
      member.sendHeartbeat();
    }
    IntStream.range(0, count)
        .forEach(index -> harness.createTopic("raw-" + index, new Uuid(2, index), 1));
    harness.advance(5_000);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    members.getFirst().sendHeartbeat();
    harness.advance(1_000);
    members.getFirst().sendHeartbeat();

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(10L * count * count);
    assertThat(
            describeGroup().members().stream()
                .flatMap(member -> member.targetAssignment().topicPartitions().stream()))
        .hasSize(count);
  }

  /** T-462: the classic group that replaced it aged the offsets from their commit. */
  @Test
  void keepsTheRetentionOfAnEmptyGroupThatAClassicJoinReplaces() {
    harness =
        new CoordinatorHarness(
            "offsets.retention.minutes=1",
            "offsets.retention.check.interval.ms=1000",
            "group.consumer.session.timeout.ms=600000");
    Member member = new Member("member").sendHeartbeat();
    assertThat(harness.commit(member.id, member.epoch, 0, 5)).isCompleted();
    harness.advance(80_000);
    member.epoch = -1;
    member.sendHeartbeat();

    var request =
        new JoinGroupRequestBuilder()
            .setGroupId(GROUP)
            .setSessionTimeoutMs(45_000)
            .setProtocolType("consumer")
            .setProtocols(List.of(new JoinGroupRequest.Protocol("range", new byte[0])))
            .build();
    assertThat(
            harness
                .runDeferred(shard ->
                    shard.getConsumerGroups().join(request, CoordinatorHarness.createClient(9)))
                .resultNow()
                .errorCode())
        .isEqualTo(ErrorCode.MEMBER_ID_REQUIRED.code());

    harness.advance(25_000);
    harness.failOver();
    harness.advance(25_000);
    assertThat(harness.fetchOffset()).isCompletedWithValue(5L);
    harness.advance(15_000);
    assertThat(harness.fetchOffset()).isCompletedWithValue(-1L);
  }

  /** T-463: only a waiting response made the coordinator notice that it was cut off. */
  @Test
  void expiresASessionOnlyWhileTheLeadershipIsConfirmed() {
    Member member = new Member("member").sendHeartbeat();
    harness.isDeposed = true;
    harness.advance(100_000);
    harness.isDeposed = false;
    harness.advance(5_000);

    assertThat(getError(member.send())).isEqualTo(ErrorCode.NONE);
    harness.advance(45_000);
    assertThat(getError(member.send())).isEqualTo(ErrorCode.UNKNOWN_MEMBER_ID);
  }

  @Test
  void keepsASessionThatIsRenewedWhileItsExpiryAwaitsTheConfirmation() {
    Member member = new Member("member").sendHeartbeat();
    harness.holdAppends();
    harness.advance(45_000);
    var response = member.send();
    harness.releaseAppends(ErrorCode.NONE);

    assertThat(getError(response)).isEqualTo(ErrorCode.NONE);
    assertThat(getError(member.send())).isEqualTo(ErrorCode.NONE);
  }

  /** T-464: the second lost response replaced the only earlier epoch that was accepted. */
  @Test
  void acceptsAMemberThatHasMissedSeveralResponses() {
    Member member = new Member("member").sendHeartbeat();
    for (int index = 0; index < 3; index++) {
      Member other = new Member("other-" + index);
      other.regex = "unrelated";
      other.sendHeartbeat();
      assertThat(getError(member.send())).isEqualTo(ErrorCode.NONE);
    }
    Member second = new Member("second").sendHeartbeat();
    assertThat(getError(member.send())).isEqualTo(ErrorCode.NONE);
    harness.failOver();

    assertThat(getError(member.send())).isEqualTo(ErrorCode.NONE);
    assertThat(second.sendHeartbeat().getPartitions()).isEmpty();
    assertThat(member.sendHeartbeat().getPartitions()).containsExactly(0, 1, 2);
  }

  /** Another member takes partition 5 from {@code owner}, commits it and leaves. */
  private void transferPartitionsTemporarily(Member owner) {
    Member second = new Member("second").sendHeartbeat();
    owner.sendHeartbeat().sendHeartbeat();
    assertThat(second.sendHeartbeat().getPartitions()).contains(5);
    assertThat(harness.commit(second.id, second.epoch, 5, 5)).isCompleted();
    second.epoch = -1;
    second.sendHeartbeat();
  }

  private Member rejoinAfterExpiry() {
    Member member = expireMember();
    assertThat(member.sendHeartbeat().getPartitions()).hasSize(PARTITION_COUNT);
    return member;
  }

  /** Returns a member whose next heartbeat is its rejoin. */
  private Member expireMember() {
    Member member = new Member("member").sendHeartbeat();
    harness.advance(45_000);
    assertThat(getError(member.send())).isEqualTo(ErrorCode.UNKNOWN_MEMBER_ID);
    member.epoch = 0;
    member.owned = List.of();
    return member;
  }

  private void heartbeatOrRejoin(Member member) {
    var response = member.send();
    if (getError(response) == ErrorCode.FENCED_MEMBER_EPOCH) {
      member.epoch = 0;
      member.owned = List.of();
      response = member.send();
    }
    member.apply(response.resultNow());
  }

  private ConsumerGroupDescribeResponse.Group describeGroup() {
    return harness.run(shard -> shard.describeConsumerGroup(GROUP)).resultNow();
  }
}
