package io.towline.simulator.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.extension.FetchKind;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.quorum.FetchSnapshotRequest;
import io.towline.simulator.engine.SimulatedNetwork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two relays and two children. All durations are simulated time. */
class RelaySourceTest {
  private static final int MAX_DELAY_MS = 200;

  enum Fault {
    KILL,
    PAUSE,
    ISOLATE,
    /** The source keeps answering its children, but gets no records. */
    CUT_FROM_ITS_SOURCES
  }

  private final Map<Integer, Integer> sourceIds = new HashMap<>();
  private ScriptedQuorum quorum;
  private QuorumNode relay;
  private QuorumNode child;

  static Stream<Arguments> listSourceFaults() {
    return Stream.of(Fault.values())
        .flatMap(fault ->
            Stream.of(
                Arguments.of(fault, 3, true),
                Arguments.of(fault, 3, false),
                Arguments.of(fault, 5, false)));
  }

  @Test
  void leavesTheLeaderWithoutAnObserverToServe() {
    startQuorum(3);

    assertThat(getSource(child)).isEqualTo(relay);
    assertThat(getSource(relay)).isIn(quorum.getFollowers());
    assertThat(quorum.getLeader().getHost().getObserverOffsets()).isEmpty();
    quorum.runFor(30_000);
    assertThat(quorum.getEpoch()).isOne();
    assertThat(getSource(child)).isEqualTo(relay);
  }

  @ParameterizedTest
  @MethodSource("listSourceFaults")
  void boundsTheDelayFromAFailedSource(Fault fault, int voterCount, boolean isRelay) {
    startQuorum(voterCount);
    QuorumNode source = isRelay ? relay : getSource(relay);
    Runnable repair = injectFault(fault, source);

    assertThat(measureMaxDelayMs(8000)).isLessThan(MAX_DELAY_MS);
    assertThat(child.getView().hasLeaderContact()).isTrue();
    repair.run();
    assertThat(measureMaxDelayMs(6000)).isLessThan(MAX_DELAY_MS);
    assertThat(getSource(isRelay ? child : relay)).isEqualTo(source);
    assertThat(quorum.getEpoch()).isOne();
  }

  @Test
  void hedgesWithTheLeaderIfNoOtherFollowerRuns() {
    startQuorum(5);
    QuorumNode source = getSource(relay);
    List<QuorumNode> others = new ArrayList<>(quorum.getFollowers());
    others.remove(source);
    others.forEach(other ->
        quorum.network.block(message ->
            message.sourceId() == relay.getId() && message.destinationId() == other.getId()));
    quorum.runFor(5000);
    source.getHost().getProcess().pause();

    assertThat(measureMaxDelayMs(2000)).isLessThan(MAX_DELAY_MS);
    assertThat(getSource(relay)).isEqualTo(quorum.getLeader());
  }

  @Test
  void staysWithTheRelaysIfBothAreSlow() {
    startQuorum(3);
    quorum.network.setExtraDelayUs(message -> {
      boolean isToChild = message.destinationId() == child.getId();
      return isToChild && message.sourceId() > 3
          ? (message.sourceId() == relay.getId() ? 300_000 : 120_000)
          : 0;
    });

    for (int round = 0; round < 50; round++) {
      measureMaxDelayMs(1);
      assertThat(getSource(child).isController()).isFalse();
    }
  }

  @Test
  void followsTheNextLeaderThroughTheTree() {
    startQuorum(3);
    quorum.getLeader().kill();
    quorum.waitUntil(() -> quorum.getEpoch() > 1 && quorum.cluster.findLeader() != null);
    long electionMs = quorum.getNowMs();
    quorum.waitUntil(
        () -> child.getView().confirmedLeaderId() == quorum.cluster.findLeader().getId());

    assertThat(quorum.getNowMs() - electionMs).isLessThan(50);
    assertThat(measureMaxDelayMs(2000)).isLessThan(MAX_DELAY_MS);
    assertThat(getSource(child)).isEqualTo(relay);
  }

  /** The result depends on the phase of the relays' requests to the leader. */
  @Test
  void followsTheSuccessorOfASilentLeader() {
    for (int busyMs = 0; busyMs < 1000; busyMs += 50) {
      startQuorum(3);
      measureMaxDelayMs(busyMs);
      quorum.getLeader().getHost().getProcess().pause();
      quorum.waitUntil(() -> quorum.cluster.getChecker().getLatestLeaderEpoch() > 1);
      long electionMs = quorum.getNowMs();
      quorum.waitUntil(() ->
          quorum.cluster.getNodes().stream()
              .filter(node -> !node.isController())
              .allMatch(node -> node.hasView(view -> view.epoch() > 1 && view.hasLeaderContact())));

      assertThat(quorum.getNowMs() - electionMs).as("busyMs=%d", busyMs).isLessThan(MAX_DELAY_MS);
    }
  }

  @Test
  void leavesASourceThatFollowsADeposedLeader() {
    startQuorum(5);
    QuorumNode deposed = quorum.getLeader();
    List<Integer> minorityIds = List.of(deposed.getId(), getSource(relay).getId());
    quorum.network.block(message ->
        Math.max(message.sourceId(), message.destinationId()) <= 5
            && minorityIds.contains(message.sourceId())
                != minorityIds.contains(message.destinationId()));
    quorum.appendRecord(deposed);
    quorum.waitUntil(() -> quorum.cluster.getChecker().getLatestLeaderEpoch() > 1);

    assertThat(measureMaxDelayMs(2000)).isLessThan(MAX_DELAY_MS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void downloadsASnapshotFromAFollower(boolean isRestarted) {
    startQuorum(3);
    var snapshotSourceIds = new ArrayList<Integer>();
    quorum.network.addSendListener(message -> {
      if (message.body() instanceof FetchSnapshotRequest) {
        snapshotSourceIds.add(message.destinationId());
      }
    });
    Runnable repair = injectFault(isRestarted ? Fault.KILL : Fault.PAUSE, child);
    for (int round = 0; round < 3; round++) {
      measureMaxDelayMs(500, relay);
      quorum.cluster.getNodes().stream()
          .filter(node -> !node.equals(child))
          .forEach(quorum::writeSnapshot);
    }
    repair.run();
    quorum.waitForConvergence();

    assertThat(snapshotSourceIds)
        .isNotEmpty()
        .map(quorum.cluster::getNode)
        .isSubsetOf(quorum.getFollowers());
    measureMaxDelayMs(2000);
    assertThat(getSource(child)).isEqualTo(relay);
  }

  @Test
  void handsOverIfNoRelayReachesTheLeader() {
    startQuorum(3);
    int leaderId = quorum.getLeader().getId();
    quorum.network.block(message -> message.sourceId() > 3 && message.destinationId() == leaderId);
    quorum.runFor(4000);

    assertThat(quorum.getLeader().getId()).isNotEqualTo(leaderId);
  }

  /** The voters reach the leader throughout, and no controller thread reports heartbeats. */
  @Test
  void keepsTheLeaderAfterAllBrokersHaveSuspectedItOnce() {
    startQuorum(3);
    int leaderId = quorum.getLeader().getId();
    var rule =
        quorum.network.block(
            message -> message.destinationId() > 3 && message.sourceId() == leaderId);
    quorum.waitUntil(() -> !child.getView().hasLeaderContact());
    quorum.runFor(300);
    quorum.network.unblock(rule);
    quorum.runFor(10_000);

    assertThat(quorum.getEpoch()).isOne();
  }

  @Test
  void staysWithItsLastRelayWhileThatAdvances() {
    startQuorum(3);
    quorum.cluster.getNode(relay.getId() + 1).losePower();
    quorum.network.setExtraDelayUs(message ->
        message.destinationId() == relay.getId()
                && quorum.cluster.getNode(message.sourceId()).isController()
            ? 200_000
            : 0);
    quorum.runFor(3000);

    for (int round = 0; round < 200; round++) {
      quorum.commitRecord();
      quorum.runFor(17);
      assertThat(getSource(child)).isEqualTo(relay);
    }
  }

  @Test
  void catchesUpFromABusyFollowerWhileTheLeaderCommits() {
    startQuorum(3);
    QuorumNode source = getSource(relay);
    quorum.getFollowers().stream().filter(node -> !node.equals(source)).forEach(QuorumNode::kill);
    relay.kill();
    for (int count = 0; count < 100; count++) {
      DigestStateMachine.get(quorum.getLeader().getHost()).appendBatch(1_000);
    }
    long backlogOffset = quorum.commitRecord();
    var leaderRecordBytes = new ArrayList<Integer>();
    quorum.network.setExtraDelayUs(message -> {
      int recordBytes =
          message.destinationId() == relay.getId() ? CatchUpTest.countRecordBytes(message) : 0;
      if (recordBytes > 0 && message.sourceId() == quorum.getLeader().getId()) {
        leaderRecordBytes.add(recordBytes);
      }
      return recordBytes > 0 ? 300_000 : 0;
    });
    relay.start();
    for (int round = 0; round < 1000; round++) {
      quorum.commitRecord();
      quorum.runFor(17);
      if (relay.hasView(view -> view.highWatermark() >= backlogOffset)) {
        break;
      }
    }

    assertThat(relay.getView().highWatermark()).isGreaterThanOrEqualTo(backlogOffset);
    assertThat(leaderRecordBytes).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "3, 1, false, 530",
    "3, 1, true, 530",
    "3, 1, true, 1000",
    "3, 2, true, 530",
    "5, 4, true, 1000"
  })
  void leavesSlowFollowersDuringABacklog(
      int voterCount, int slowCount, boolean isGrowing, int transferMs) {
    startQuorum(voterCount);
    restartRelayOnSlowLinks(slowCount, transferMs);
    long backlogOffset = quorum.getCommitOffset();
    for (int round = 0; round < 50; round++) {
      if (isGrowing) {
        DigestStateMachine.get(quorum.getLeader().getHost()).appendBatch(1_000);
      }
      quorum.runFor(100);
    }

    assertThat(relay.getView().highWatermark()).isGreaterThanOrEqualTo(backlogOffset);
  }

  @Test
  void staysWithSlowFollowersWhileTheBacklogShrinks() {
    startQuorum(3);
    restartRelayOnSlowLinks(2, 1000);
    quorum.runFor(1000);
    long startOffset = relay.getView().highWatermark();
    QuorumNode source = getSource(relay);
    int changeCount = 0;

    for (int round = 0; round < 300; round++) {
      quorum.commitRecord();
      quorum.runFor(100);
      changeCount += getSource(relay).equals(source) ? 0 : 1;
      source = getSource(relay);
      assertThat(source).isIn(quorum.getFollowers());
      // The other follower is retried after 5 and 15 s, and then not before 45 s.
      assertThat(changeCount).isLessThanOrEqualTo(round < 30 ? 0 : round < 100 ? 1 : 2);
    }
    assertThat(relay.getView().highWatermark()).isGreaterThan(startOffset);
  }

  // journal/bugs/quorum/Q-1180-backlog-ignores-a-recovered-source.md
  @ParameterizedTest
  @CsvSource({"1500, 6000", "8000, 11000"})
  void returnsToARecoveredFollowerDuringABacklog(int slowDurationMs, int timeoutMs) {
    startQuorum(3);
    restartRelayOnSlowLinks(2, 1000);
    long backlogOffset = quorum.getCommitOffset();
    quorum.runFor(slowDurationMs);
    int slowId = getSource(relay).getId();
    delayRecordsToRelay(Set.of(slowId), 1000);
    relay.getHost().setSlowSenders(Set.of(slowId));
    quorum.runFor(timeoutMs);

    assertThat(relay.getView().highWatermark()).isGreaterThanOrEqualTo(backlogOffset);
  }

  /** Delays the records from {@code slowCount} followers, which include the relay's source. */
  private void restartRelayOnSlowLinks(int slowCount, int transferMs) {
    Set<Integer> slowIds =
        Stream.concat(Stream.of(getSource(relay)), quorum.getFollowers().stream())
            .distinct()
            .limit(slowCount)
            .map(QuorumNode::getId)
            .collect(Collectors.toSet());
    relay.kill();
    for (int count = 0; count < 100; count++) {
      DigestStateMachine.get(quorum.getLeader().getHost()).appendBatch(1_000);
    }
    quorum.runFor(1000);
    delayRecordsToRelay(slowIds, transferMs);
    relay.start();
    relay.getHost().setSlowSenders(slowIds);
  }

  private void delayRecordsToRelay(Set<Integer> slowIds, int transferMs) {
    quorum.network.setExtraDelayUs(message ->
        message.destinationId() == relay.getId()
                && slowIds.contains(message.sourceId())
                && CatchUpTest.countRecordBytes(message) > 0
            ? transferMs * 1000L
            : 0);
  }

  private void startQuorum(int voterCount) {
    quorum =
        ScriptedQuorum.createWithRelays(
            ClusterSpec.create(voterCount)
                .withObservers(Collections.nCopies(4, Implementation.TOWLINE)));
    relay = quorum.cluster.getNode(voterCount + 1);
    child = quorum.cluster.getNode(voterCount + 3);
    quorum.network.addSendListener(message -> {
      if (message.body() instanceof FetchRequest fetch
          && FetchKind.read(fetch) != FetchKind.HIGH_WATERMARK) {
        sourceIds.put(message.sourceId(), message.destinationId());
      }
    });
    quorum.runFor(3000);
  }

  private QuorumNode getSource(QuorumNode node) {
    return quorum.cluster.getNode(sourceIds.get(node.getId()));
  }

  /** Returns the repair. */
  private Runnable injectFault(Fault fault, QuorumNode source) {
    return switch (fault) {
      case KILL -> {
        source.kill();
        yield source::start;
      }
      case PAUSE -> {
        source.getHost().getProcess().pause();
        yield source.getHost().getProcess()::resume;
      }
      case ISOLATE -> createRepair(quorum.isolate(source));
      case CUT_FROM_ITS_SOURCES ->
          createRepair(
              quorum.network.block(message ->
                  message.sourceId() == source.getId()
                      && quorum.cluster.getNode(message.destinationId()).isController()));
    };
  }

  private Runnable createRepair(SimulatedNetwork.BlockRule rule) {
    return () -> quorum.network.unblock(rule);
  }

  private long measureMaxDelayMs(int durationMs) {
    return measureMaxDelayMs(durationMs, child);
  }

  /** Commits records, and returns the longest time from a commit to its delivery. */
  private long measureMaxDelayMs(int durationMs, QuorumNode observer) {
    long maxDelayMs = 0;
    for (long endMs = quorum.getNowMs() + durationMs; quorum.getNowMs() < endMs; ) {
      long offset = quorum.commitRecord();
      long commitMs = quorum.getNowMs();
      quorum.waitUntil(() -> observer.getHost().getDeliveredOffset() >= offset);
      maxDelayMs = Math.max(maxDelayMs, quorum.getNowMs() - commitMs);
      quorum.runFor(17);
    }
    return maxDelayMs;
  }
}
