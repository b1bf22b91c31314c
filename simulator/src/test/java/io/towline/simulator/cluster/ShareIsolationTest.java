package io.towline.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.share.AcknowledgedTopic;
import io.towline.protocol.message.share.AcknowledgementBatch;
import io.towline.protocol.message.share.AlterShareGroupOffsetsRequest;
import io.towline.protocol.message.share.ShareAcknowledgeRequest;
import io.towline.protocol.message.share.ShareFetchRequest;
import io.towline.protocol.message.share.ShareFetchRequestBuilder;
import io.towline.protocol.message.share.ShareFetchResponse;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.simulator.quorum.QuorumNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A record that ends its consumer, which then loses all records that it holds. */
class ShareIsolationTest {
  private static final String TOPIC = "queue";
  private static final String GROUP = "group";
  private static final int RECORD_COUNT = 8;
  private static final int DELIVERY_LIMIT = 5;
  private static final int TIMEOUT_MS = 10_000;
  private static final RecordId FATAL_RECORD = new RecordId(0, 0);

  private record RecordId(int partitionIndex, long offset) {}

  private TieredFixture fixture = new TieredFixture(Map.of());
  private final Set<RecordId> accepted = new HashSet<>();
  private int[] leaderIds;
  private Uuid topicId;
  private int memberCount;
  private int fetchCount;

  /** One member's share session on one broker. */
  private final class Session {
    final List<RecordId> held = new ArrayList<>();
    private final int brokerId;
    private final String memberId = "member-" + memberCount;
    private final SimulatedSender sender;
    private CompletableFuture<Void> fetch = CompletableFuture.completedFuture(null);
    private int epoch;

    Session(int brokerId) {
      this.brokerId = brokerId;
      sender =
          new SimulatedSender(
              fixture.cluster.connectClient(fixture.cluster.getQuorum().getNode(brokerId)),
              Runnable::run);
    }

    void fetchIfIdle() {
      if (fetch.isDone()) {
        List<AcknowledgedTopic.Partition> partitions =
            IntStream.range(0, leaderIds.length)
                .filter(index -> leaderIds[index] == brokerId)
                .mapToObj(index -> new AcknowledgedTopic.Partition(index, List.of()))
                .toList();
        ShareFetchRequest request =
            new ShareFetchRequestBuilder()
                .setGroupId(GROUP)
                .setMemberId(memberId)
                .setShareSessionEpoch(epoch++)
                .setMaxWaitMs(500)
                .setMaxRecords(100)
                .setTopics(List.of(new AcknowledgedTopic(topicId, partitions)))
                .build();
        fetchCount++;
        fetch = sender.send(request, TIMEOUT_MS).thenAccept(this::addRecords);
      }
    }

    void waitForFetch() {
      fixture.cluster.runUntil(fetch::isDone, TIMEOUT_MS);
      assertThat(fetch).isCompleted();
    }

    void acceptRecords() {
      for (RecordId id : held) {
        var batch =
            new AcknowledgementBatch(
                id.offset, id.offset, new byte[] {AcknowledgementBatch.ACCEPT});
        sendAcknowledgement(
            epoch++,
            List.of(
                new AcknowledgedTopic(
                    topicId,
                    List.of(new AcknowledgedTopic.Partition(id.partitionIndex, List.of(batch))))));
      }
      accepted.addAll(held);
      held.clear();
    }

    void close() {
      waitForFetch();
      sendAcknowledgement(ShareFetchRequest.FINAL_EPOCH, List.of());
    }

    private void sendAcknowledgement(int sessionEpoch, List<AcknowledgedTopic> topics) {
      var response =
          sender.send(
              new ShareAcknowledgeRequest(GROUP, memberId, sessionEpoch, false, topics),
              TIMEOUT_MS);
      fixture.cluster.runUntil(response::isDone, TIMEOUT_MS);
      assertThat(response.resultNow().errorCode()).isZero();
    }

    private void addRecords(ShareFetchResponse response) {
      assertThat(response.errorCode()).isZero();
      response.responses().stream()
          .flatMap(topic -> topic.partitions().stream())
          .forEach(result ->
              result.acquiredRecords().stream()
                  .flatMapToLong(
                      range -> LongStream.rangeClosed(range.firstOffset(), range.lastOffset()))
                  .forEach(offset -> held.add(new RecordId(result.partitionIndex(), offset))));
    }
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  /** T-466: a last attempt was alone only in its response. */
  @ParameterizedTest
  @CsvSource({"2, 2, 2, false", "2, 2, 2, true", "2, 3, 4, false", "4, 2, 2, true"})
  void archivesOnlyTheFatalRecord(int firstId, int secondId, int thirdId, boolean prefetches) {
    createTopic(firstId, secondId, thirdId);
    IntStream.range(0, leaderIds.length).forEach(index -> produceRecords(index, RECORD_COUNT));

    int crashCount = 0;
    while (crashCount <= DELIVERY_LIMIT && consumeUntilCrash(prefetches, _ -> {})) {
      crashCount++;
    }

    assertThat(crashCount).isEqualTo(DELIVERY_LIMIT);
    assertThat(accepted).hasSize(leaderIds.length * RECORD_COUNT - 1);
  }

  /** T-520: brokers took turns, so a suspect record waited for every broker of the cluster. */
  @ParameterizedTest
  @ValueSource(ints = {4, 24})
  void redeliversSuspectRecordsWithoutAnEmptyFetchInAClusterOfAnySize(int brokerCount) {
    fixture.close();
    fixture = new TieredFixture(Map.of(), brokerCount);
    createTopic(2);
    produceRecords(0, 500);
    abandonRecords(Math.ceilDiv(DELIVERY_LIMIT, 2));
    produceRecords(0, 1);

    fetchCount = 0;
    int deliveryCount = 0;
    List<Session> sessions = openSessions();
    for (; accepted.size() < 501; deliveryCount++) {
      assertThat(pollRecords(sessions)).isTrue();
      sessions.forEach(Session::acceptRecords);
    }

    assertThat(fetchCount).isEqualTo(deliveryCount);
  }

  /** T-620: partitions with suspect records took every turn. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesEachPartitionATurnBesideSuspectRecords(boolean prefetches) {
    createTopic(2, 2, 2, 2);
    produceRecords(0, RECORD_COUNT);
    produceRecords(2, RECORD_COUNT);
    abandonRecords(Math.ceilDiv(DELIVERY_LIMIT, 2));
    // Each of these batches fills a response.
    for (int index = 0; index < RECORD_COUNT; index++) {
      produceRecords(1, 100);
      produceRecords(3, 100);
    }

    List<Session> sessions = openSessions();
    Session session = sessions.getFirst();
    var deliveredIndexes = new ArrayList<Integer>();
    for (int index = 0; index < 2 * leaderIds.length; index++) {
      assertThat(pollRecords(sessions)).isTrue();
      if (prefetches) {
        session.fetchIfIdle();
        session.waitForFetch();
      }
      session.held.stream().map(RecordId::partitionIndex).distinct().forEach(deliveredIndexes::add);
      session.acceptRecords();
    }

    assertThat(deliveredIndexes).containsExactly(0, 1, 2, 3, 0, 1, 2, 3);
  }

  /** T-620: a refused lease withheld the partitions that need none. */
  @Test
  void deliversOrdinaryRecordsWhileAnotherLeaderHasTheLease() {
    createTopic(2, 3, 3);
    produceRecords(0, 1);
    produceRecords(1, 1);
    abandonRecords(Math.ceilDiv(DELIVERY_LIMIT, 2));
    produceRecords(2, 1);
    List<Session> sessions = openSessions();
    assertThat(pollRecords(List.of(sessions.getFirst()))).isTrue();

    assertThat(pollRecords(List.of(sessions.getLast()))).isTrue();

    assertThat(sessions.getLast().held).containsExactly(new RecordId(2, 0));
  }

  @Test
  void withholdsOtherLeadersSuspectRecordsUntilASlowMemberAcknowledges() {
    createTopic(2, 3);
    produceRecords(0, 1);
    produceRecords(1, 1);
    abandonRecords(Math.ceilDiv(DELIVERY_LIMIT, 2));
    List<Session> sessions = openSessions();
    assertThat(pollRecords(sessions)).isTrue();
    List<Session> idleSessions =
        sessions.stream().filter(session -> session.held.isEmpty()).toList();
    assertThat(idleSessions).hasSize(1);

    // Two polls outlast a lease without renewals, but not the record's lock.
    assertThat(pollRecords(idleSessions)).isFalse();
    assertThat(pollRecords(idleSessions)).isFalse();
    sessions.forEach(Session::waitForFetch);
    sessions.forEach(Session::acceptRecords);
    fetchCount = 0;

    assertThat(pollRecords(idleSessions)).isTrue();
    assertThat(fetchCount).isLessThanOrEqualTo(2);
  }

  @Test
  void deliversNoSuspectRecordAfterAnotherLeaderHasLostTheMember() {
    createTopic(2, 3);
    produceRecords(0, 1);
    produceRecords(1, 1);
    abandonRecords(Math.ceilDiv(DELIVERY_LIMIT, 2));
    List<Session> sessions = openSessions();
    assertThat(pollRecords(sessions)).isTrue();
    sessions.stream().filter(session -> !session.held.isEmpty()).forEach(Session::close);
    Session remaining =
        sessions.stream().filter(session -> session.held.isEmpty()).findAny().orElseThrow();

    remaining.waitForFetch();
    remaining.fetchIfIdle();
    remaining.waitForFetch();
    assertThat(remaining.held).isEmpty();

    // A member that has only lost that session continues once the lease has expired.
    fixture.scheduler.runFor(TIMEOUT_MS);
    assertThat(pollRecords(List.of(remaining))).isTrue();
  }

  @Test
  void deliversSuspectRecordsAfterTheLossOfAnArbiter() {
    int recordCount = 16;
    createTopic(2);
    for (int index = 0; index < recordCount; index++) {
      produceRecords(0, 1);
    }
    abandonRecords(Math.ceilDiv(DELIVERY_LIMIT, 2));
    fixture.cluster.getQuorum().getNode(5).losePower();

    // Each record goes to a new member, and about a quarter of them hash to the lost broker.
    for (int index = 0; index < recordCount; index++) {
      List<Session> sessions = openSessions();
      fixture.waitUntil(() -> pollRecords(sessions));
      sessions.forEach(Session::acceptRecords);
    }

    assertThat(accepted).hasSize(recordCount);
  }

  // Expected to fail: journal/bugs/transactions/T-466-fatal-record-archives-others.md
  @Test
  void keepsARecordWhoseLastAttemptCrossesANewFatalRecordOfAnotherBroker() {
    createTopic(2, 3);
    produceRecords(1, 1);
    abandonRecords(DELIVERY_LIMIT - 1);

    // The fatal record is produced while the member holds the other one's last attempt.
    assertThat(
            consumeUntilCrash(
                /* prefetches= */ false,
                sessions -> {
                  produceRecords(0, 1);
                  sessions.getFirst().waitForFetch();
                  sessions.getFirst().fetchIfIdle();
                }))
        .isTrue();
    for (int attempt = 1; attempt <= DELIVERY_LIMIT; attempt++) {
      consumeUntilCrash(/* prefetches= */ false, _ -> {});
    }

    assertThatThrownBy(() -> assertThat(accepted).containsExactly(new RecordId(1, 0)))
        .isInstanceOf(AssertionError.class);
  }

  private void abandonRecords(int crashCount) {
    for (int index = 0; index < crashCount; index++) {
      List<Session> sessions = openSessions();
      assertThat(pollRecords(sessions)).isTrue();
      sessions.forEach(Session::close);
    }
  }

  /** Returns false if the member becomes idle before it holds {@link #FATAL_RECORD}. */
  private boolean consumeUntilCrash(boolean prefetches, Consumer<List<Session>> pollListener) {
    List<Session> sessions = openSessions();
    boolean hasCrashed = false;
    while (!hasCrashed && pollRecords(sessions)) {
      pollListener.accept(sessions);
      if (prefetches) {
        sessions.stream().filter(session -> !session.held.isEmpty()).forEach(Session::fetchIfIdle);
      }
      sessions.forEach(Session::waitForFetch);
      hasCrashed = sessions.stream().anyMatch(session -> session.held.contains(FATAL_RECORD));
      if (!hasCrashed) {
        sessions.forEach(Session::acceptRecords);
      }
    }
    sessions.forEach(Session::close);
    return hasCrashed;
  }

  private List<Session> openSessions() {
    memberCount++;
    return Arrays.stream(leaderIds).distinct().mapToObj(Session::new).toList();
  }

  /** Like the Java consumer, it keeps a fetch at every leader until one of them returns records. */
  private boolean pollRecords(List<Session> sessions) {
    for (long deadlineMs = fixture.scheduler.getNowMs() + TIMEOUT_MS;
        fixture.scheduler.getNowMs() < deadlineMs; ) {
      sessions.forEach(Session::fetchIfIdle);
      fixture.cluster.runUntil(
          () -> sessions.stream().anyMatch(session -> session.fetch.isDone()), TIMEOUT_MS);
      if (sessions.stream().anyMatch(session -> !session.held.isEmpty())) {
        return true;
      }
    }
    return false;
  }

  private void createTopic(int... partitionLeaderIds) {
    leaderIds = partitionLeaderIds;
    fixture.callController(new CreateTopicsRequest(ShareClients.listTopics(), 0, false));
    List<CreateTopicsRequest.Assignment> assignments =
        IntStream.range(0, leaderIds.length)
            .mapToObj(
                index -> new CreateTopicsRequest.Assignment(index, new int[] {leaderIds[index]}))
            .toList();
    var topic = new CreateTopicsRequest.Topic(TOPIC, -1, (short) -1, assignments, List.of());
    topicId =
        fixture
            .callController(new CreateTopicsRequest(List.of(topic), 0, false))
            .topics()
            .getFirst()
            .topicId();
    fixture.scheduler.runFor(1_000);
    List<AlterShareGroupOffsetsRequest.Partition> offsets =
        IntStream.range(0, leaderIds.length)
            .mapToObj(index -> new AlterShareGroupOffsetsRequest.Partition(index, 0))
            .toList();
    var reset =
        new AlterShareGroupOffsetsRequest(
            GROUP, List.of(new AlterShareGroupOffsetsRequest.Topic(TOPIC, offsets)));
    fixture.waitUntil(() ->
        fixture
            .callNode(ShareClients.pickGroupCoordinator(fixture.cluster, GROUP), reset)
            .responses()
            .stream()
            .anyMatch(result ->
                result.partitions().stream().allMatch(outcome -> outcome.errorCode() == 0)));
  }

  private void produceRecords(int partitionIndex, int recordCount) {
    var builder = new RecordBatchBuilder();
    for (int index = 0; index < recordCount; index++) {
      builder.append(
          DataClients.RECORD_TIMESTAMP_MS, ByteBuffer.allocate(0), ByteBuffer.allocate(Long.BYTES));
    }
    var partition =
        new ProduceRequest.Partition(partitionIndex, new Records.Memory(builder.build(0, -1)));
    var request =
        new ProduceRequest(
            null,
            (short) -1,
            TIMEOUT_MS,
            List.of(new ProduceRequest.Topic("", topicId, List.of(partition))));
    QuorumNode leader = fixture.cluster.getQuorum().getNode(leaderIds[partitionIndex]);
    assertThat(
            fixture
                .callNode(leader, request)
                .responses()
                .getFirst()
                .partitionResponses()
                .getFirst()
                .errorCode())
        .isZero();
  }
}
