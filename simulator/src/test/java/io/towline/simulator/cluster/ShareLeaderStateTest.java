package io.towline.simulator.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.partition.PartitionId;
import io.towline.config.resource.MemoryOwner;
import io.towline.config.resource.MemoryPool;
import io.towline.coordinator.record.ShareKey;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.sharestate.ShareCoordinator;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.share.AcknowledgedTopic;
import io.towline.protocol.message.share.AcknowledgementBatch;
import io.towline.protocol.message.share.AlterShareGroupOffsetsRequest;
import io.towline.protocol.message.share.ReadShareGroupStateSummaryRequest;
import io.towline.protocol.message.share.ShareAcknowledgeRequest;
import io.towline.protocol.message.share.ShareFetchRequest;
import io.towline.protocol.message.share.ShareFetchRequestBuilder;
import io.towline.protocol.message.share.ShareFetchResponse;
import io.towline.protocol.message.share.WriteShareGroupStateRequest;
import io.towline.protocol.message.share.WriteShareGroupStateResponse;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.protocol.record.RecordCursor;
import io.towline.simulator.quorum.QuorumNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How a partition's leader keeps a share group's state current. */
class ShareLeaderStateTest {
  private static final String TOPIC = "queue";
  private static final String GROUP = "group";
  private static final String HEADER_NAME = "schema-id";
  private static final int FIRST_LEADER_ID = 2;
  private static final int FOLLOWER_ID = 3;
  private static final int TIMEOUT_MS = 60_000;

  private final TieredFixture fixture = new TieredFixture(Map.of());
  private final SimulatedCluster cluster = fixture.cluster;
  private PartitionId id;

  @BeforeEach
  void createTopics() {
    fixture.callController(new CreateTopicsRequest(ShareClients.listTopics(), 0, false));
    var topic =
        new CreateTopicsRequest.Topic(
            TOPIC,
            -1,
            (short) -1,
            List.of(
                new CreateTopicsRequest.Assignment(0, new int[] {FIRST_LEADER_ID, FOLLOWER_ID})),
            List.of(
                new CreateTopicsRequest.ConfigEntry("min.insync.replicas", "1"),
                new CreateTopicsRequest.ConfigEntry("unclean.leader.election.enable", "true")));
    id =
        new PartitionId(
            fixture
                .callController(new CreateTopicsRequest(List.of(topic), 0, false))
                .topics()
                .getFirst()
                .topicId(),
            0);
    fixture.scheduler.runFor(1_000);
    produceValues(0, 3);
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  /** The new log ends below the group's position, or has already grown past it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void deliversTheRecordsThatReplaceLostOnes(int newRecordCount) {
    replaceConsumedRecords(newRecordCount);

    assertThat(waitForValues("second"))
        .isEqualTo(LongStream.range(100, 100 + newRecordCount).boxed().toList());
  }

  /** T-385: no running broker has seen the election. */
  @Test
  void deliversTheRecordsThatReplaceLostOnesAfterARestart() {
    replaceConsumedRecords(5);
    fixture.scheduler.runFor(10_000);
    fixture.restartBrokers();

    assertThat(waitForValues("second")).containsExactly(100L, 101L, 102L, 103L, 104L);
  }

  // Expected to fail: journal/bugs/transactions/T-540-restart-of-share-position.md
  @Test
  void deliversTheRecordsThatReplaceLostOnesAfterAWriteOfRelease04() {
    fixture.scheduler.runFor(1_000);
    cluster.getQuorum().getNode(FOLLOWER_ID).kill();
    produceValues(3, 3);
    resetGroup(GROUP, 6);
    assertThat(fetchValues(connectLeader(), createFetch(GROUP, "first", 0))).isEmpty();
    fixture.scheduler.runFor(10_000);
    writeStateWithoutLogEpochs();
    electFollower();
    produceValues(100, 5);
    fixture.scheduler.runFor(10_000);
    fixture.restartBrokers();
    List<Long> values = waitForValues("second");

    assertThat(values).endsWith(103L, 104L);
    assertThatThrownBy(() -> assertThat(values).containsExactly(100L, 101L, 102L, 103L, 104L))
        .isInstanceOf(AssertionError.class);
  }

  /** Stores the position of {@link #GROUP} again, as a leader of release 0.4.0 does. */
  private void writeStateWithoutLogEpochs() {
    QuorumNode coordinator = cluster.getQuorum().getNode(findStateCoordinatorId(GROUP));
    var query =
        new ReadShareGroupStateSummaryRequest.Topic(
            id.topicId(), List.of(new ReadShareGroupStateSummaryRequest.Partition(0, -1)));
    var state =
        fixture
            .callNode(coordinator, new ReadShareGroupStateSummaryRequest(GROUP, List.of(query)))
            .results()
            .getFirst()
            .partitions()
            .getFirst();
    var update =
        new WriteShareGroupStateRequest.Partition(
            0, state.stateEpoch(), state.leaderEpoch(), state.startOffset(), 0, List.of());
    var topic = new WriteShareGroupStateRequest.Topic(id.topicId(), List.of(update));
    var response =
        fixture.callNode(coordinator, new WriteShareGroupStateRequest(GROUP, List.of(topic)));
    assertThat(response.results().getFirst().partitions().getFirst().errorCode()).isZero();
  }

  /** T-385: the first leader's log lacks the epoch in which the group has consumed. */
  @Test
  void deliversTheRecordsOfALogThatASecondUncleanElectionRestores() {
    fixture.scheduler.runFor(1_000);
    cluster.getQuorum().getNode(FOLLOWER_ID).kill();
    produceValues(3, 4);
    resetGroup(GROUP, 3);
    fixture.scheduler.runFor(10_000);
    replaceLeader(FIRST_LEADER_ID, FOLLOWER_ID);
    produceValues(100, 1);
    assertThat(waitForValues("first")).containsExactly(100L);
    acceptRange(3, 3);

    replaceLeader(FOLLOWER_ID, FIRST_LEADER_ID);

    assertThat(waitForValues("second")).containsExactly(3L, 4L, 5L, 6L);
  }

  /** The record at offset 1 is still locked when the election loses the one at offset 3. */
  @Test
  void keepsTheAcknowledgementsOfRecordsThatSurviveAnUncleanElection() {
    fixture.scheduler.runFor(1_000);
    cluster.getQuorum().getNode(FOLLOWER_ID).kill();
    produceValues(3, 1);
    resetGroup(GROUP, 1);
    assertThat(waitForValues("first")).containsExactly(1L, 2L, 3L);
    acceptRange(2, 3);
    electFollower();
    produceValues(100, 1);
    // The preferred leader's return would end the locks.
    fixture.scheduler.runFor(30_000);

    var lockedOffsets = new ArrayList<Long>();
    for (int attempt = 0; attempt < 10; attempt++) {
      call(connectLeader(), createFetch(GROUP, "member-" + attempt, 0)).responses().stream()
          .flatMap(topic -> topic.partitions().stream())
          .flatMap(result -> result.acquiredRecords().stream())
          .forEach(range ->
              LongStream.rangeClosed(range.firstOffset(), range.lastOffset())
                  .forEach(lockedOffsets::add));
    }

    assertThat(lockedOffsets).containsExactly(1L, 3L);
  }

  /** The successor is down, and outside the ISR when it returns. */
  private void replaceLeader(int leaderId, int successorId) {
    cluster.getQuorum().getNode(leaderId).kill();
    cluster.getQuorum().getNode(successorId).start();
    fixture.waitUntil(() -> getPartition().leader() == successorId);
  }

  /** An unclean election loses the three records below the group's position. */
  private void replaceConsumedRecords(int newRecordCount) {
    QuorumNode follower = cluster.getQuorum().getNode(FOLLOWER_ID);
    fixture.scheduler.runFor(1_000);
    follower.kill();
    produceValues(3, 3);
    resetGroup(GROUP, 6);
    assertThat(fetchValues(connectLeader(), createFetch(GROUP, "first", 0))).isEmpty();
    electFollower();
    produceValues(100, newRecordCount);
  }

  /** The follower is down, and outside the ISR when it returns. */
  private void electFollower() {
    fixture.scheduler.runFor(10_000);
    replaceLeader(FIRST_LEADER_ID, FOLLOWER_ID);
    cluster.getQuorum().getNode(FIRST_LEADER_ID).start();
  }

  /** T-540: the state kept the epoch from before the reassignment. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsNoRecordOfALeaderThatContinuedInALaterEpoch(boolean restartsBrokers) {
    reassignPartition(FIRST_LEADER_ID, FOLLOWER_ID, 4);
    resetGroup(GROUP, 3);
    assertThat(fetchValues(connectLeader(), createFetch(GROUP, "idle", 0))).isEmpty();
    int loadEpoch = getPartition().leaderEpoch();
    reassignPartition(FIRST_LEADER_ID, FOLLOWER_ID);
    assertThat(getPartition().leaderEpoch()).isEqualTo(loadEpoch + 1);
    produceValues(3, 3);
    fixture.scheduler.runFor(1_000);
    cluster.getQuorum().getNode(FOLLOWER_ID).kill();
    produceValues(6, 3);
    for (long offset = 3; offset < 9; ) {
      offset = acceptRecords(offset);
    }
    electFollower();
    produceValues(100, 1);
    if (restartsBrokers) {
      fixture.scheduler.runFor(10_000);
      fixture.restartBrokers();
    }

    assertThat(waitForValues("second")).containsExactly(100L);
  }

  /** T-540: no leader has read the state between the reset and the election. */
  @Test
  void deliversTheRecordsBelowAResetThatPrecedesAnUncleanElection() {
    replaceRecordsBelowReset();

    assertThat(waitForValues("first")).containsExactly(100L, 101L, 102L);
  }

  /** T-385: no running broker has seen the election, and no leader has read the state. */
  @Test
  void deliversTheRecordsBelowAResetThatPrecedesAnUncleanElectionAndARestart() {
    replaceRecordsBelowReset();
    fixture.scheduler.runFor(10_000);
    fixture.restartBrokers();

    assertThat(waitForValues("first")).containsExactly(100L, 101L, 102L);
  }

  private void replaceRecordsBelowReset() {
    fixture.scheduler.runFor(1_000);
    cluster.getQuorum().getNode(FOLLOWER_ID).kill();
    produceValues(3, 2);
    resetGroup(GROUP, 5);
    electFollower();
    produceValues(100, 3);
  }

  @Test
  void keepsAResetThatFollowsAnUncleanElection() {
    replaceConsumedRecords(5);
    fixture.scheduler.runFor(1_000);

    resetGroup(GROUP, 7);

    assertThat(waitForValues("second")).containsExactly(104L);
  }

  /** T-540: the group restarted at the earliest offset. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsAtTheLogEndAfterAResetBeyondIt(boolean followsElection) {
    if (followsElection) {
      replaceConsumedRecords(2);
      fixture.scheduler.runFor(1_000);
    }
    resetGroup(GROUP, 50);
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(fetchValues(connectLeader(), createFetch(GROUP, "second", 0))).isEmpty();
    }

    produceValues(200, 1);

    assertThat(waitForValues("second")).containsExactly(200L);
  }

  private void reassignPartition(int... brokerIds) {
    var topic =
        new AlterPartitionReassignmentsRequest.Topic(
            TOPIC, List.of(new AlterPartitionReassignmentsRequest.Partition(0, brokerIds)));
    fixture.callController(new AlterPartitionReassignmentsRequest(0, true, List.of(topic)));
    fixture.waitUntil(() -> Arrays.equals(getPartition().replicas(), brokerIds));
    fixture.scheduler.runFor(1_000);
  }

  /** Accepts one response, whose values equal their offsets, and returns the next offset. */
  private long acceptRecords(long firstOffset) {
    long lastOffset = waitForValues("first").getLast();
    acceptRange(firstOffset, lastOffset);
    return lastOffset + 1;
  }

  private void acceptRange(long firstOffset, long lastOffset) {
    var acceptance =
        new AcknowledgementBatch(firstOffset, lastOffset, new byte[] {AcknowledgementBatch.ACCEPT});
    var topic =
        new AcknowledgedTopic(
            id.topicId(), List.of(new AcknowledgedTopic.Partition(0, List.of(acceptance))));
    var response =
        call(
            connectLeader(), new ShareAcknowledgeRequest(GROUP, "first", 1, false, List.of(topic)));
    assertThat(response.responses().getFirst().partitions().getFirst().errorCode()).isZero();
  }

  @Test
  void keepsAResetIntoTheCurrentEpochAfterACleanElection() {
    cluster.getQuorum().getNode(FIRST_LEADER_ID).kill();
    fixture.waitUntil(() -> getPartition().leader() == FOLLOWER_ID);
    produceValues(3, 3);

    resetGroup(GROUP, 5);

    assertThat(waitForValues("first")).containsExactly(5L);
  }

  /** The session of a paused consumer already has the partition, so its fetches name none. */
  @Test
  void detectsAResetWithoutANewRecordOrANamedPartition() {
    resetGroup(GROUP, 3);
    SimulatedSender connection = connectLeader();
    assertThat(fetchValues(connection, createFetch(GROUP, "paused", 0))).isEmpty();
    fixture.scheduler.runFor(6_000);
    resetGroup(GROUP, 2);

    var values = new ArrayList<Long>();
    for (int epoch = 1; epoch <= 3; epoch++) {
      values.addAll(fetchValues(connection, createFetch(GROUP, "paused", epoch)));
    }

    assertThat(values).containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(ints = {ShareFetchRequest.INITIAL_EPOCH, ShareFetchRequest.FINAL_EPOCH})
  void keepsASessionAfterADelayedRequestOfAnOlderConnection(int delayedEpoch) {
    resetGroup(GROUP, 3);
    SimulatedSender abandoned = connectLeader();
    assertThat(fetchValues(abandoned, createFetch(GROUP, "holder", 0))).isEmpty();
    produceValues(3, 1);
    assertThat(waitForValues("holder")).containsExactly(3L);

    assertThat(call(abandoned, createFetch(GROUP, "holder", delayedEpoch)).errorCode())
        .isEqualTo(ErrorCode.INVALID_SHARE_SESSION_EPOCH.code());

    assertThat(fetchValues(connectLeader(), createFetch(GROUP, "other", 0))).isEmpty();
  }

  /** The calls of eight groups at a time would each wait for their own timeout of 6 s. */
  @Test
  void failsTheCallsToASilentCoordinatorWhenItsPartitionMoves() {
    Topic stateTopic =
        requireNonNull(cluster.getHistory().getLatestImage().getTopic(ShareCoordinator.TOPIC));
    int stateIndex =
        IntStream.range(0, stateTopic.partitionCount())
            .filter(index -> stateTopic.requirePartition(index).leader() > FOLLOWER_ID)
            .findFirst()
            .orElseThrow();
    List<String> groupIds =
        IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> "group-" + number)
            .filter(groupId ->
                Coordinator.getPartitionIndex(
                        new ShareKey(groupId, id.topicId(), 0).toCoordinatorKey(),
                        stateTopic.partitionCount())
                    == stateIndex)
            .limit(40)
            .toList();
    groupIds.forEach(groupId -> resetGroup(groupId, 2));
    int silentId = stateTopic.requirePartition(stateIndex).leader();
    cluster.getQuorum().getNetwork().partition(Set.of(silentId));
    var servedIds = new HashSet<String>();
    Runnable fetchRound =
        () -> {
          for (String groupId : groupIds) {
            cluster.sendRequest(
                getLeader(),
                createFetch(groupId, "member", 0),
                TIMEOUT_MS,
                response -> {
                  if (!listValues(response).isEmpty()) {
                    servedIds.add(groupId);
                  }
                });
          }
          cluster.runUntil(() -> false, 1_500);
        };
    fixture.waitUntil(() -> {
      fetchRound.run();
      int leaderId =
          requireNonNull(
                  cluster.getHistory().getLatestImage().getPartition(stateTopic.id(), stateIndex))
              .leader();
      return leaderId >= 0 && leaderId != silentId;
    });

    fetchRound.run();
    fetchRound.run();

    assertThat(servedIds).containsExactlyInAnyOrderElementsOf(groupIds);
  }

  /** Eight appends at a time would each wait for their own timeout of 20 s. */
  @Test
  void writesDeadLettersToTheSuccessorOfASilentLeader() {
    int silentId = 4;
    int successorId = 5;
    int groupCount = 10;
    PartitionId letterId = createLetterTopic("dlq.queue", silentId, successorId, FOLLOWER_ID);
    blockAppends(silentId);
    for (int number = 0; number < groupCount; number++) {
      rejectRecord("group-" + number, "dlq.queue");
    }
    cluster.getQuorum().getNetwork().partition(Set.of(silentId));
    fixture.waitUntil(() ->
        requireNonNull(cluster.getHistory().getLatestImage().getPartition(letterId.topicId(), 0))
                .leader()
            == successorId);

    fixture.scheduler.runFor(2_000);

    assertThat(requireNonNull(cluster.findReplica(successorId, letterId)).getLog().getEndOffset())
        .isEqualTo(groupCount);
  }

  /** T-542: a batch reserved its topic's max.message.bytes, in one queue for all brokers. */
  @Test
  void delaysOnlyTheDeadLettersOfAStalledBrokerAndReservesTheirSize() {
    int stalledId = 4;
    int healthyId = 5;
    createLetterTopic("dlq.stalled", stalledId);
    PartitionId healthy = createLetterTopic("dlq.healthy", healthyId);
    MemoryPool pool =
        requireNonNull(cluster.findBroker(FIRST_LEADER_ID))
            .getResources()
            .getPool(MemoryOwner.GROUP_STATE);
    pool.setLimitBytes(200_000);
    blockAppends(stalledId);
    for (int number = 0; number < 26; number++) {
      rejectRecord("group-" + number, "dlq.stalled");
    }
    assertThat(pool.getUsedBytes()).isLessThan(pool.getLimitBytes());

    rejectRecord(GROUP, "dlq.healthy");
    fixture.scheduler.runFor(500);

    assertThat(requireNonNull(cluster.findReplica(healthyId, healthy)).getLog().getEndOffset())
        .isOne();
  }

  /** T-684. The letter counts as 290 bytes with its record's headers, key and value. */
  @ParameterizedTest
  @CsvSource({"290, true, true", "289, false, true", "276, false, false"})
  void copiesAsMuchOfARejectedRecordAsFits(int maxBytes, boolean hasHeader, boolean hasValue)
      throws IOException {
    PartitionId letterId = createLetterTopic("dlq.letters", FIRST_LEADER_ID);
    cluster
        .getControllers()
        .forEach(controller ->
            controller.setConfigs(
                ConfigResource.TOPIC,
                "dlq.letters",
                Map.of("max.message.bytes", Integer.toString(maxBytes))));

    rejectRecord(GROUP, "dlq.letters");
    fixture.scheduler.runFor(2_000);

    var log = requireNonNull(cluster.findReplica(FIRST_LEADER_ID, letterId)).getLog();
    RecordCursor letter = RecordBatch.wrap(log.read(0, Long.MAX_VALUE, 1, true)).openCursor();
    assertThat(letter.next()).isTrue();
    String headers = ISO_8859_1.decode(letter.headers().bytes()).toString();
    assertThat(headers).contains("__dlq.errors.offset");
    assertThat(headers.contains(HEADER_NAME)).isEqualTo(hasHeader);
    assertThat(letter.value() != null).isEqualTo(hasValue);
    assertThat(letter.next()).isFalse();
  }

  /** T-685. The write takes effect, but the leader gets no response in time. */
  @Test
  void acceptsTheRetryOfAnAcknowledgementThatTookEffect() {
    String groupId = findGroupWithRemoteState();
    resetGroup(groupId, 1);
    SimulatedSender connection = connectLeader();
    assertThat(fetchValues(connection, createFetch(groupId, "first", 0))).containsExactly(1L, 2L);
    var isBlocked = new AtomicBoolean(true);
    cluster
        .getQuorum()
        .getNetwork()
        .block(
            message -> isBlocked.get() && message.body() instanceof WriteShareGroupStateResponse);
    BiFunction<Integer, Long, ErrorCode> acceptor =
        (sessionEpoch, offset) -> {
          var batch =
              new AcknowledgementBatch(offset, offset, new byte[] {AcknowledgementBatch.ACCEPT});
          var topic =
              new AcknowledgedTopic(
                  id.topicId(), List.of(new AcknowledgedTopic.Partition(0, List.of(batch))));
          var request =
              new ShareAcknowledgeRequest(groupId, "first", sessionEpoch, false, List.of(topic));
          return ErrorCode.forCode(
              call(connection, request).responses().getFirst().partitions().getFirst().errorCode());
        };

    assertThat(acceptor.apply(1, 1L)).isEqualTo(ErrorCode.COORDINATOR_NOT_AVAILABLE);
    assertThat(acceptor.apply(2, 1L)).isEqualTo(ErrorCode.COORDINATOR_NOT_AVAILABLE);
    isBlocked.set(false);

    assertThat(acceptor.apply(3, 1L)).isEqualTo(ErrorCode.NONE);
    // The lock of offset 2 has expired meanwhile.
    assertThat(acceptor.apply(4, 2L)).isEqualTo(ErrorCode.INVALID_RECORD_STATE);
    assertThat(acceptor.apply(5, 1L)).isEqualTo(ErrorCode.INVALID_RECORD_STATE);
  }

  /** T-1161. The renewal of offset 2 times out, alone or beside the acceptance of offset 1. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void confirmsTheRetryOfARenewalOnlyWhileItsLockIsHeld(long firstOffset, boolean isExpired) {
    String groupId = findGroupWithRemoteState();
    resetGroup(groupId, 1);
    SimulatedSender connection = connectLeader();
    assertThat(fetchValues(connection, createFetch(groupId, "first", 0))).containsExactly(1L, 2L);
    var isBlocked = new AtomicBoolean(true);
    cluster
        .getQuorum()
        .getNetwork()
        .block(
            message -> isBlocked.get() && message.body() instanceof WriteShareGroupStateResponse);
    byte[] types =
        firstOffset == 1
            ? new byte[] {AcknowledgementBatch.ACCEPT, AcknowledgementBatch.RENEW}
            : new byte[] {AcknowledgementBatch.RENEW};
    var partition =
        new AcknowledgedTopic.Partition(
            0, List.of(new AcknowledgementBatch(firstOffset, 2, types)));
    var topics = List.of(new AcknowledgedTopic(id.topicId(), List.of(partition)));
    IntFunction<ErrorCode> renewer =
        sessionEpoch -> {
          var request = new ShareAcknowledgeRequest(groupId, "first", sessionEpoch, true, topics);
          return ErrorCode.forCode(
              call(connection, request).responses().getFirst().partitions().getFirst().errorCode());
        };

    assertThat(renewer.apply(1)).isEqualTo(ErrorCode.COORDINATOR_NOT_AVAILABLE);
    isBlocked.set(false);
    fixture.scheduler.runFor(isExpired ? 20_000 : 0);

    assertThat(renewer.apply(2))
        .isEqualTo(isExpired ? ErrorCode.INVALID_RECORD_STATE : ErrorCode.NONE);
  }

  private String findGroupWithRemoteState() {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "group-" + number)
        .filter(groupId -> findStateCoordinatorId(groupId) != FIRST_LEADER_ID)
        .findFirst()
        .orElseThrow();
  }

  private int findStateCoordinatorId(String groupId) {
    Topic stateTopic =
        requireNonNull(cluster.getHistory().getLatestImage().getTopic(ShareCoordinator.TOPIC));
    String key = new ShareKey(groupId, id.topicId(), 0).toCoordinatorKey();
    int index = Coordinator.getPartitionIndex(key, stateTopic.partitionCount());
    return stateTopic.requirePartition(index).leader();
  }

  private PartitionId createLetterTopic(String name, int... brokerIds) {
    var topic =
        new CreateTopicsRequest.Topic(
            name,
            -1,
            (short) -1,
            List.of(new CreateTopicsRequest.Assignment(0, brokerIds)),
            List.of(
                new CreateTopicsRequest.ConfigEntry("errors.deadletterqueue.group.enable", "true"),
                new CreateTopicsRequest.ConfigEntry("max.message.bytes", "100000000")));
    return new PartitionId(
        fixture
            .callController(new CreateTopicsRequest(List.of(topic), 0, false))
            .topics()
            .getFirst()
            .topicId(),
        0);
  }

  private void blockAppends(int brokerId) {
    cluster
        .getQuorum()
        .getNetwork()
        .block(message ->
            message.destinationId() == brokerId && message.body() instanceof ProduceRequest);
  }

  private void rejectRecord(String groupId, String letterTopic) {
    var rejection = new AcknowledgementBatch(2, 2, new byte[] {AcknowledgementBatch.REJECT});
    var topic =
        new AcknowledgedTopic(
            id.topicId(), List.of(new AcknowledgedTopic.Partition(0, List.of(rejection))));
    cluster
        .getControllers()
        .forEach(controller ->
            controller.setConfigs(
                ConfigResource.GROUP,
                groupId,
                Map.of(
                    "errors.deadletterqueue.topic.name",
                    letterTopic,
                    "errors.deadletterqueue.copy.record.enable",
                    "true")));
    resetGroup(groupId, 2);
    fixture.waitUntil(
        () -> !fetchValues(connectLeader(), createFetch(groupId, "member", 0)).isEmpty());
    call(connectLeader(), new ShareAcknowledgeRequest(groupId, "member", 1, false, List.of(topic)));
  }

  private Partition getPartition() {
    return requireNonNull(cluster.getHistory().getLatestImage().getPartition(id.topicId(), 0));
  }

  private QuorumNode getLeader() {
    return cluster.getQuorum().getNode(getPartition().leader());
  }

  private SimulatedSender connectLeader() {
    return new SimulatedSender(cluster.connectClient(getLeader()), Runnable::run);
  }

  private void produceValues(long firstValue, int count) {
    for (long value = firstValue; value < firstValue + count; value++) {
      ByteBuffer batch =
          new RecordBatchBuilder()
              .append(
                  DataClients.RECORD_TIMESTAMP_MS,
                  ByteBuffer.allocate(0),
                  ByteBuffer.allocate(Long.BYTES).putLong(0, value),
                  Map.of(HEADER_NAME, "17"))
              .build(0, -1);
      var topic =
          new ProduceRequest.Topic(
              "",
              id.topicId(),
              List.of(new ProduceRequest.Partition(0, new Records.Memory(batch))));
      var request = new ProduceRequest(null, (short) -1, TIMEOUT_MS, List.of(topic));
      fixture.waitUntil(() ->
          call(connectLeader(), request)
                  .responses()
                  .getFirst()
                  .partitionResponses()
                  .getFirst()
                  .errorCode()
              == 0);
    }
  }

  private void resetGroup(String groupId, long offset) {
    var topic =
        new AlterShareGroupOffsetsRequest.Topic(
            TOPIC, List.of(new AlterShareGroupOffsetsRequest.Partition(0, offset)));
    var request = new AlterShareGroupOffsetsRequest(groupId, List.of(topic));
    fixture.waitUntil(() -> {
      QuorumNode node = ShareClients.pickGroupCoordinator(cluster, groupId);
      return cluster.findBroker(node.getId()) != null
          && fixture.callNode(node, request).responses().stream()
              .anyMatch(result -> result.partitions().getFirst().errorCode() == 0);
    });
  }

  private List<Long> waitForValues(String memberId) {
    var values = new ArrayList<Long>();
    fixture.waitUntil(
        () -> values.addAll(fetchValues(connectLeader(), createFetch(GROUP, memberId, 0))));
    return values;
  }

  private ShareFetchRequest createFetch(String groupId, String memberId, int sessionEpoch) {
    var topic =
        new AcknowledgedTopic(id.topicId(), List.of(new AcknowledgedTopic.Partition(0, List.of())));
    return new ShareFetchRequestBuilder()
        .setGroupId(groupId)
        .setMemberId(memberId)
        .setShareSessionEpoch(sessionEpoch)
        .setMaxWaitMs(500)
        .setMaxRecords(100)
        .setTopics(sessionEpoch == ShareFetchRequest.INITIAL_EPOCH ? List.of(topic) : List.of())
        .build();
  }

  private List<Long> fetchValues(SimulatedSender connection, ShareFetchRequest request) {
    return listValues(call(connection, request));
  }

  private <R extends Response> R call(SimulatedSender connection, Request<R> request) {
    var response = connection.send(request, TIMEOUT_MS);
    cluster.runUntil(response::isDone, TIMEOUT_MS);
    return response.resultNow();
  }

  private static List<Long> listValues(ShareFetchResponse response) {
    return response.responses().stream()
        .flatMap(topic -> topic.partitions().stream())
        .flatMap(result -> RecordBatch.split(result.records().toBuffer()).stream())
        .map(RecordTracker::readValue)
        .toList();
  }
}
