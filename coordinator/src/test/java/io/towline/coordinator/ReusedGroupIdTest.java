package io.towline.coordinator;

import static io.towline.coordinator.CoordinatorHarness.GROUP;
import static io.towline.coordinator.CoordinatorHarness.TOPIC;
import static io.towline.coordinator.CoordinatorHarness.TOPIC_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.coordinator.record.ClassicGroupValue;
import io.towline.coordinator.record.GroupEpochValue;
import io.towline.coordinator.record.GroupKey;
import io.towline.coordinator.record.MemberKey;
import io.towline.coordinator.record.MemberValue;
import io.towline.coordinator.record.OffsetKey;
import io.towline.coordinator.record.OffsetValue;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.record.ShareEpochValue;
import io.towline.coordinator.record.ShareTopicsValue;
import io.towline.coordinator.record.StockGroupReplay;
import io.towline.coordinator.record.StreamsEpochValue;
import io.towline.coordinator.record.TargetAssignmentValue;
import io.towline.coordinator.record.TargetEpochValue;
import io.towline.coordinator.shard.Coordinator;
import io.towline.protocol.message.group.ListGroupsResponse;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.streams.Topology;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A release that skips the records of a group has given its id to a group of another type. */
class ReusedGroupIdTest {
  private static final GroupKey KEY = new GroupKey(GROUP);

  private static final List<String> TYPES = List.of("classic", "consumer", "share", "streams");

  private record EncodedRecord(ByteBuffer key, @Nullable ByteBuffer value) {}

  private final CoordinatorHarness harness = new CoordinatorHarness();

  static Stream<Arguments> listTypePairs() {
    return TYPES.stream()
        .flatMap(former ->
            TYPES.stream()
                .filter(type -> !type.equals(former))
                .map(type -> Arguments.of(former, type)));
  }

  @ParameterizedTest
  @MethodSource("listTypePairs")
  void loadsTheLatestGroupAndDeletesTheFormerOnce(String formerType, String type) {
    writeGroup(formerType);
    writeGroup(type);

    harness.failOver();

    assertThat(listGroupTypes()).containsExactly(type);
    int batchCount = harness.getBatches().size();
    harness.failOver();
    assertThat(listGroupTypes()).containsExactly(type);
    assertThat(harness.getBatches()).hasSize(batchCount);
    assertThat(canStockReplay(/* skipsStreamsGroups= */ false)).isEqualTo(type.equals("classic"));
    assertThat(canStockReplayAfterCompaction()).isTrue();
    assertThat(describeLastBatch()).contains("-" + getGroupRecordType(formerType).code());
  }

  @ParameterizedTest
  @MethodSource("listTypePairs")
  void revivesNoGroupAfterItsSuccessorWasDeletedAndCompacted(String formerType, String type) {
    writeGroup(formerType);
    harness.writeRecord(getGroupRecordType(type), KEY, null);

    harness.failOver();

    assertThat(listGroupTypes()).isEmpty();
    assertThat(describeLastBatch()).contains("-" + getGroupRecordType(formerType).code());
  }

  @Test
  void deletesTheFormerGroupOnlyWhileStockHoldsNoGroup() {
    writeGroup("share");
    writeGroup("classic");

    harness.failOver();

    assertThat(describeLastBatch()).containsExactly("-2", "-6", "-3", "-11", "+2");
  }

  @Test
  void endsWithAGroupForOffsetsThatFollowADeletion() {
    writeGroup("consumer");
    harness.writeRecord(RecordType.CLASSIC_GROUP, KEY, null);
    writeOffset();

    harness.failOver();

    assertThat(describeLastBatch()).containsExactly("-2", "-6", "-3", "+2", "+1");
    assertThat(harness.fetchOffset()).isCompletedWithValue(7L);
  }

  @Test
  void dropsTheMembersOfAFormerGroupOfTheSameType() {
    writeGroup("consumer");
    harness.writeRecord(
        RecordType.MEMBER,
        new MemberKey(GROUP, "member"),
        new MemberValue(null, null, "client", "host", List.of(), "", 1000, null, null));
    harness.writeRecord(RecordType.CLASSIC_GROUP, KEY, null);
    writeGroup("consumer");

    harness.failOver();

    assertThat(harness.run(shard -> shard.describeConsumerGroup(GROUP)).resultNow().members())
        .isEmpty();
    assertThat(describeLastBatch()).containsExactly("-2", "-6", "-3", "-5", "+3", "+6");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsThePartitionsOfAShareGroupWhoseSuccessorWasDeleted(boolean hasLaterRecord) {
    writeShareGroupWithState();
    writeGroup("classic");
    harness.writeRecord(RecordType.CLASSIC_GROUP, KEY, null);
    if (hasLaterRecord) {
      writeGroup("share");
    }

    harness.failOver();

    assertThat(describeLastBatch()).containsExactlyInAnyOrder("-2", "-6", "-3", "+11", "+15");
    int batchCount = harness.getBatches().size();
    harness.failOver();
    assertThat(harness.getBatches()).hasSize(batchCount);
    assertThat(
            harness.run(shard -> shard.getShareGroups().listInitializedTopics(GROUP)).resultNow())
        .extracting(ShareTopicsValue.Topic::topicId)
        .containsExactly(TOPIC_ID);
  }

  @Test
  void deletesAShareGroupWithStateOnceIfItsSuccessorExists() {
    writeShareGroupWithState();
    writeGroup("classic");

    harness.failOver();

    assertThat(listGroupTypes()).containsExactly("classic");
    harness.writeRecord(RecordType.CLASSIC_GROUP, KEY, null);
    harness.failOver();
    assertThat(listGroupTypes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void deletesAShareGroupWhoseSuccessorHasOnlyOffsets(boolean hasClassicTombstone) {
    writeShareGroupWithState();
    if (hasClassicTombstone) {
      harness.writeRecord(RecordType.CLASSIC_GROUP, KEY, null);
    }
    writeOffset();

    harness.failOver();

    assertThat(describeLastBatch()).containsExactly("-2", "-6", "-3", "-11", "-15", "+2", "+1");
    assertThat(canStockReplay(/* skipsStreamsGroups= */ false)).isTrue();
    assertThat(canStockReplayAfterCompaction()).isTrue();
    int batchCount = harness.getBatches().size();
    harness.failOver();
    assertThat(harness.getBatches()).hasSize(batchCount);
    assertThat(listGroupTypes()).containsExactly("classic");
    assertThat(harness.fetchOffset()).isCompletedWithValue(7L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"consumer", "streams"})
  void keepsAGroupOfATypeThatHasOffsets(String type) {
    writeGroup(type);
    writeOffset();

    harness.failOver();

    assertThat(describeLastBatch()).containsExactly("+1");
    assertThat(listGroupTypes()).containsExactly(type);
    assertThat(harness.fetchOffset()).isCompletedWithValue(7L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"consumer", "streams"})
  void deletesAGroupWhoseDeletedSuccessorIsFollowedByOffsets(String type) {
    writeGroup(type);
    harness.writeRecord(RecordType.CLASSIC_GROUP, KEY, null);
    writeOffset();

    harness.failOver();

    assertThat(describeLastBatch())
        .contains("-" + getGroupRecordType(type).code())
        .endsWith("+2", "+1");
    assertThat(listGroupTypes()).containsExactly("classic");
    assertThat(harness.fetchOffset()).isCompletedWithValue(7L);
  }

  @Test
  void keepsTheTopologyOfAStreamsGroupThatWasServedAgain() {
    writeGroup("streams");
    harness.writeRecord(RecordType.CLASSIC_GROUP, KEY, null);
    harness.writeRecord(
        RecordType.STREAMS_EPOCH, KEY, new StreamsEpochValue(2, 0, -1, null, -1, -1));

    harness.failOver();
    harness.failOver();

    assertThat(listGroupTypes()).containsExactly("streams");
  }

  @Test
  void keepsTheSubscriptionOfAMemberThatWasServedAgain() {
    var memberKey = new MemberKey(GROUP, "member");
    writeGroup("consumer");
    harness.writeRecord(
        RecordType.MEMBER,
        memberKey,
        new MemberValue(null, null, "client", "host", List.of(TOPIC), "", 1000, null, null));
    writeGroup("classic");
    harness.writeRecord(
        RecordType.TARGET_ASSIGNMENT, memberKey, new TargetAssignmentValue(List.of()));

    harness.failOver();
    harness.failOver();

    assertThat(harness.run(shard -> shard.describeConsumerGroup(GROUP)).resultNow().members())
        .singleElement()
        .satisfies(member -> assertThat(member.subscribedTopicNames()).containsExactly(TOPIC));
  }

  @Test
  void agesOffsetsFromTheLastChangeOfTheLatestGroup() {
    harness.coordinator.handleResignation(0);
    writeGroup("consumer");
    writeOffset();
    harness.advance(Duration.ofDays(8).toMillis());
    writeGroup("classic");

    harness.failOver();

    harness.advance(Duration.ofDays(6).toMillis());
    assertThat(harness.fetchOffset()).isCompletedWithValue(7L);
    harness.advance(Duration.ofDays(2).toMillis());
    assertThat(harness.fetchOffset()).isCompletedWithValue(-1L);
  }

  @Test
  void servesTheLatestGroupBelowTheMinimumIsrAndDeletesTheFormerLater() {
    writeGroup("consumer");
    writeGroup("classic");
    harness.isBelowMinIsr = true;

    harness.failOver();

    assertThat(listGroupTypes()).containsExactly("classic");
    harness.isBelowMinIsr = false;
    harness.advance(5_000);
    assertThat(describeLastBatch()).containsExactly("-2", "-6", "-3", "+2");
  }

  @Test
  void servesTheLatestGroupIfItsRepairExceedsABatch() {
    writeGroup("consumer");
    writeGroup("classic");
    harness.maxBatchBytes = 100;

    harness.failOver();

    assertThat(listGroupTypes()).containsExactly("classic");
    assertThat(describeLastBatch()).containsExactly("+2");
  }

  // Expected to fail: journal/bugs/transactions/T-1100-second-swap-revives-groups.md
  @Test
  void revivesNoGroupWhoseDeletionLeftOnlyTombstonesOfOffsets() {
    writeGroup("consumer");
    writeOffset();
    harness.writeRecord(RecordType.OFFSET, new OffsetKey(GROUP, TOPIC, 0), null);

    harness.failOver();

    List<String> types = listGroupTypes();
    assertThatThrownBy(() -> assertThat(types).isEmpty()).isInstanceOf(AssertionError.class);
    harness.advance(Duration.ofMinutes(10).toMillis());
    assertThat(listGroupTypes()).isEmpty();
  }

  @Test
  void predictsThatOnlyAStockReleaseWithStreamsGroupsFailsAtTheirSuccessor() {
    writeGroup("streams");
    writeGroup("consumer");

    assertThat(canStockReplay(/* skipsStreamsGroups= */ true)).isTrue();
    assertThat(canStockReplay(/* skipsStreamsGroups= */ false)).isFalse();
  }

  // Expected to fail: journal/bugs/transactions/T-1100-second-swap-revives-groups.md
  @Test
  void repairsTwoGroupTypesForStockBeforeCompaction() {
    writeGroup("streams");
    writeGroup("consumer");

    harness.failOver();

    boolean canReplay = canStockReplay(/* skipsStreamsGroups= */ false);
    assertThatThrownBy(() -> assertThat(canReplay).isTrue()).isInstanceOf(AssertionError.class);
  }

  @ParameterizedTest
  @CsvSource({"consumer, classic", "consumer, consumer", "streams, classic", "streams, streams"})
  void writesARepairThatStockReplaysAfterCompaction(String formerType, String lastType) {
    writeGroup(formerType);
    writeOffset();
    writeMemberTombstone(formerType);
    writeGroup("classic");

    harness.failOver();

    harness.writeRecord(RecordType.CLASSIC_GROUP, KEY, null);
    writeGroup(lastType);
    assertThat(canStockReplay(/* skipsStreamsGroups= */ false)).isTrue();
    assertThat(canStockReplayAfterCompaction()).isTrue();
  }

  static List<Arguments> listGroupHistories() {
    var histories = new ArrayList<Arguments>();
    for (String formerType : List.of("consumer", "share", "streams")) {
      for (String successor : List.of("offsets", "deleted", "classic", "consumer", "streams")) {
        if (successor.equals(formerType)
            || (successor.equals("offsets") && !formerType.equals("share"))) {
          continue;
        }
        for (String first : TYPES) {
          for (String second : TYPES) {
            for (String third : TYPES) {
              histories.add(Arguments.of(formerType, successor, List.of(first, second, third)));
            }
          }
        }
      }
    }
    return histories;
  }

  @ParameterizedTest
  @MethodSource("listGroupHistories")
  void writesARepairThatStockReplaysAfterAnyLaterGroupsAndCompaction(
      String formerType, String successor, List<String> laterTypes) {
    writeGroup(formerType);
    writeMemberTombstone(formerType);
    int formerEndIndex = listRecords().size();
    writeOffset();
    if (successor.equals("deleted")) {
      deleteGroup("classic");
    } else if (!successor.equals("offsets")) {
      writeGroup(successor);
    }
    boolean wasReplayable = canStockReplay(/* skipsStreamsGroups= */ false);
    int repairStartIndex = listRecords().size();

    harness.failOver();

    assertThat(harness.fetchOffset()).isCompletedWithValue(7L);
    int repairEndIndex = listRecords().size();
    String currentType = TYPES.contains(successor) ? successor : "classic";
    for (String laterType : laterTypes) {
      if (laterType.equals("share")) {
        harness.writeRecord(RecordType.OFFSET, new OffsetKey(GROUP, TOPIC, 0), null);
      }
      deleteGroup(currentType);
      writeGroup(laterType);
      currentType = laterType;
    }
    assertThat(canStockReplay(/* skipsStreamsGroups= */ false)).isEqualTo(wasReplayable);
    // Without the former group and its repair, stock also fails after some repeated changes between
    // the consumer and streams types.
    List<EncodedRecord> records = listRecords();
    var baselineRecords = new ArrayList<>(records.subList(formerEndIndex, repairStartIndex));
    baselineRecords.addAll(records.subList(repairEndIndex, records.size()));
    for (int dirtyCount = 0; dirtyCount <= records.size() - repairEndIndex; dirtyCount++) {
      if (canStockReplayAfterCompaction(baselineRecords, dirtyCount)) {
        assertThat(canStockReplayAfterCompaction(records, dirtyCount))
            .as("dirtyCount %d", dirtyCount)
            .isTrue();
      } else {
        assertThat(laterTypes).contains("consumer", "streams");
      }
    }
  }

  @Test
  void keepsTheOffsetOfATransactionThatIsOpenAtARepair() {
    repairShareGroupDuringTransaction();

    harness.writeMarker(1, true);
    harness.failOver();

    assertThat(harness.fetchOffset()).isCompletedWithValue(9L);
  }

  // Expected to fail: journal/bugs/transactions/T-1380-compacted-repair-of-share-group.md
  @Test
  void writesARepairThatStockReplaysAfterTheOffsetOfAnOpenTransaction() {
    repairShareGroupDuringTransaction();
    harness.writeMarker(1, true);

    deleteGroup("classic");
    writeGroup("consumer");

    boolean isReplayable = canStockReplayAfterCompaction();
    assertThatThrownBy(() -> assertThat(isReplayable).isTrue()).isInstanceOf(AssertionError.class);
  }

  // Expected to fail: journal/bugs/transactions/T-1191-compacted-repair-of-streams-group.md
  @Test
  void leavesALogThatStockReplaysAfterMembersOfTwoTypesAndCompaction() {
    writeOffset();
    writeGroup("consumer");
    writeMemberTombstone("consumer");
    deleteGroup("consumer");
    writeGroup("streams");
    writeMemberTombstone("streams");
    deleteGroup("streams");
    writeGroup("consumer");
    harness.failOver();
    assertThat(canStockReplay(/* skipsStreamsGroups= */ false)).isTrue();

    boolean isReplayable = canStockReplayAfterCompaction();
    assertThatThrownBy(() -> assertThat(isReplayable).isTrue()).isInstanceOf(AssertionError.class);
  }

  private void repairShareGroupDuringTransaction() {
    // The harness's shard has not loaded these records, so it accepts the commit as 3.9 would.
    writeShareGroupWithState();
    writeOffset();
    var topic =
        new OffsetCommitRequest.Topic(
            TOPIC, TOPIC_ID, List.of(new OffsetCommitRequest.Partition(0, 9, -1, null)));
    var request = new OffsetCommitRequest(GROUP, -1, "", null, -1, List.of(topic));
    assertThat(harness.commitInTransaction(request, 1, 1)).isCompleted();
    harness.failOver();
    assertThat(describeLastBatch()).contains("-11").doesNotContain("+1");
  }

  @Test
  void predictsThatATombstoneGivesItsTypeToTheGroupOfAnOffset() {
    writeOffset();
    writeMemberTombstone("streams");
    assertThat(canStockReplay(/* skipsStreamsGroups= */ false)).isTrue();

    harness.writeRecord(RecordType.TARGET_EPOCH, KEY, null);

    assertThat(canStockReplay(/* skipsStreamsGroups= */ false)).isFalse();
  }

  @Test
  void predictsThatStockFailsAtAShareGroupThatFollowsAnOffset() {
    writeOffset();
    writeGroup("share");

    assertThat(canStockReplay(/* skipsStreamsGroups= */ false)).isFalse();
  }

  private boolean canStockReplay(boolean skipsStreamsGroups) {
    var replay = new StockGroupReplay(skipsStreamsGroups);
    return listRecords().stream()
        .allMatch(record -> replay.tryReplayRecord(record.key(), record.value()));
  }

  private boolean canStockReplayAfterCompaction() {
    return canStockReplayAfterCompaction(listRecords(), 0);
  }

  /** The compaction covers all but the last {@code dirtyCount} records. */
  private static boolean canStockReplayAfterCompaction(
      List<EncodedRecord> records, int dirtyCount) {
    int endIndex = records.size() - dirtyCount;
    var latestRecords = new LinkedHashMap<ByteBuffer, EncodedRecord>();
    records.subList(0, endIndex).forEach(record -> latestRecords.putLast(record.key(), record));
    var replay = new StockGroupReplay(/* skipsStreamsGroups= */ false);
    return Stream.concat(latestRecords.values().stream(), records.stream().skip(endIndex))
        .allMatch(record -> replay.tryReplayRecord(record.key(), record.value()));
  }

  private List<EncodedRecord> listRecords() {
    var records = new ArrayList<EncodedRecord>();
    for (RecordBatch batch : harness.getBatches()) {
      if (batch.isControl()) {
        continue;
      }
      for (RecordCursor record = batch.openCursor(); record.next(); ) {
        records.add(new EncodedRecord(record.key(), record.value()));
      }
    }
    return records;
  }

  private void writeMemberTombstone(String type) {
    RecordType<MemberKey, ?> recordType =
        switch (type) {
          case "streams" -> RecordType.STREAMS_MEMBER;
          case "share" -> RecordType.SHARE_MEMBER;
          default -> RecordType.MEMBER;
        };
    harness.writeRecord(recordType, new MemberKey(GROUP, "member"), null);
  }

  private static RecordType<GroupKey, ?> getGroupRecordType(String type) {
    return switch (type) {
      case "classic" -> RecordType.CLASSIC_GROUP;
      case "consumer" -> RecordType.GROUP_EPOCH;
      case "share" -> RecordType.SHARE_EPOCH;
      default -> RecordType.STREAMS_EPOCH;
    };
  }

  private void writeGroup(String type) {
    long nowMs = harness.getWallClockMs();
    switch (type) {
      case "classic" ->
          harness.writeRecord(
              RecordType.CLASSIC_GROUP,
              KEY,
              new ClassicGroupValue("consumer", 1, null, null, nowMs, List.of()));
      case "consumer" -> {
        harness.writeRecord(RecordType.GROUP_EPOCH, KEY, new GroupEpochValue(1, 0));
        harness.writeRecord(RecordType.TARGET_EPOCH, KEY, new TargetEpochValue(1, nowMs));
      }
      case "share" -> harness.writeRecord(RecordType.SHARE_EPOCH, KEY, new ShareEpochValue(1, 0));
      default -> {
        harness.writeRecord(RecordType.STREAMS_TOPOLOGY, KEY, new Topology(0, List.of()));
        harness.writeRecord(
            RecordType.STREAMS_EPOCH, KEY, new StreamsEpochValue(1, 0, -1, null, -1, -1));
      }
    }
  }

  private void deleteGroup(String type) {
    if (type.equals("consumer")) {
      harness.writeRecord(RecordType.TARGET_EPOCH, KEY, null);
    } else if (type.equals("streams")) {
      harness.writeRecord(RecordType.STREAMS_TARGET_EPOCH, KEY, null);
      harness.writeRecord(RecordType.STREAMS_TOPOLOGY, KEY, null);
    }
    harness.writeRecord(getGroupRecordType(type), KEY, null);
  }

  private void writeShareGroupWithState() {
    writeGroup("share");
    var topic = new ShareTopicsValue.Topic(TOPIC_ID, TOPIC, new int[] {0});
    harness.writeRecord(
        RecordType.SHARE_TOPICS, KEY, new ShareTopicsValue(List.of(), List.of(topic), List.of()));
  }

  private void writeOffset() {
    harness.writeRecord(
        RecordType.OFFSET,
        new OffsetKey(GROUP, TOPIC, 0),
        new OffsetValue(7, -1, "", harness.getWallClockMs(), -1, TOPIC_ID));
  }

  private List<String> listGroupTypes() {
    var groups =
        harness.coordinator.runDeferred(
            GROUP,
            Coordinator.Access.READ,
            shard -> CompletableFuture.completedFuture(shard.listGroups()));
    harness.advance(0);
    return groups.resultNow().stream().map(ListGroupsResponse.Group::groupType).toList();
  }

  /** Returns each record's type code, after "-" for a tombstone and "+" for a value. */
  private List<String> describeLastBatch() {
    var records = new ArrayList<String>();
    for (RecordCursor record = harness.getBatches().getLast().openCursor(); record.next(); ) {
      records.add((record.value() == null ? "-" : "+") + record.key().getShort());
    }
    return records;
  }
}
