package io.towline.simulator.quorum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.quorum.EndQuorumEpochRequest;
import io.towline.simulator.engine.SimulatedNetwork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader hands over if it is the cause of a delay, and only then. All times are simulated. */
class SlowLeaderTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 3);
  private static final int OBSERVER_COUNT = 3;
  private static final long DELAY_US = 100_000;
  private static final long RETRANSMISSION_US = 200_000;
  private static final double LOSS_PROBABILITY = 0.05;

  enum Fault {
    DELAY,
    LOSS,
    NO_BROKERS
  }

  @ParameterizedTest
  @CsvSource({"DELAY, 3", "DELAY, 5", "LOSS, 3", "LOSS, 5", "NO_BROKERS, 3", "NO_BROKERS, 5"})
  void impairedLeaderHandsOverOnce(Fault fault, int voterCount) {
    long[] timesMs =
        measureSeeds(
            fault + ", " + voterCount + " voters",
            voterCount,
            quorum -> {
              int impairedId = quorum.getLeader().getId();
              injectFault(quorum, fault, id -> id == impairedId);
              long timeMs = waitForNextEpochOnObservers(quorum);
              quorum.runFor(20_000);
              assertThat(quorum.getEpoch()).isEqualTo(2);
              assertThat(quorum.getLeader().getId()).isNotEqualTo(impairedId);
              return timeMs;
            });

    assertThat(timesMs[SEED_COUNT - 1]).isLessThan(5000);
  }

  @ParameterizedTest
  @EnumSource
  void equallyImpairedVotersKeepTheLeader(Fault fault) {
    assertNoElection(5, quorum -> injectFault(quorum, fault, id -> id <= 5));
  }

  @ParameterizedTest
  @CsvSource({"DELAY, 3, 1", "DELAY, 3, 2", "LOSS, 3, 1", "LOSS, 5, 3", "NO_BROKERS, 3, 2"})
  void impairedFollowersKeepTheLeader(Fault fault, int voterCount, int impairedCount) {
    assertNoElection(
        voterCount,
        quorum -> {
          List<Integer> impairedIds =
              quorum.getFollowers().stream().limit(impairedCount).map(QuorumNode::getId).toList();
          injectFault(quorum, fault, impairedIds::contains);
        });
  }

  @Test
  void stoppedBrokersKeepTheLeader() {
    assertNoElection(3, quorum -> listObservers(quorum).forEach(QuorumNode::losePower));
  }

  @Test
  void minorityOfUnreachableBrokersKeepsTheLeader() {
    assertNoElection(
        3,
        quorum ->
            quorum.network.block(
                message -> message.sourceId() == 4 && message.destinationId() == 1));
  }

  /** A follower's clock excludes its own pauses, which the leader measures as a slow link. */
  @Test
  void pausesOfAllFollowersCauseNoHandover() {
    assertNoElection(
        3,
        quorum -> {
          List<QuorumNode> followers = quorum.getFollowers();
          for (int count = 0; count < 40; count++) {
            followers.forEach(follower -> follower.getHost().getProcess().pause());
            quorum.runFor(150);
            followers.forEach(follower -> follower.getHost().getProcess().resume());
            quorum.runFor(200);
          }
        });
  }

  @Test
  void shortPausesOfTheLeaderCauseNoHandover() {
    assertNoElection(
        3,
        quorum -> {
          for (int count = 0; count < 40; count++) {
            quorum.pause(quorum.getLeader(), 150);
            quorum.runFor(300);
          }
        });
  }

  /** Twice a second, the leader's machine sends nothing for {@code stallMs}. Its timers run. */
  @ParameterizedTest
  @CsvSource({"3, 100", "5, 100", "3, 300", "5, 300"})
  void sendStallsOfALoadedLeaderCauseNoHandover(int voterCount, int stallMs) {
    assertNoElection(
        voterCount,
        quorum -> {
          int leaderId = quorum.getLeader().getId();
          quorum.network.setExtraDelayUs(message ->
              message.sourceId() == leaderId
                  ? Math.max(0, stallMs - quorum.getNowMs() % 500) * 1000
                  : 0);
        });
  }

  /**
   * Expected to fail: journal/bugs/quorum/Q-800-load-causes-slow-link-handover.md. Four times a
   * second, a burst fills the queue of the leader's link, which then drains in 200 ms.
   */
  @Test
  void leaderWhoseLinkIsCongestedInBurstsHandsOver() {
    ScriptedQuorum quorum = startQuorum(3, 0);
    int congestedId = quorum.getLeader().getId();
    quorum.network.setExtraDelayUs(message ->
        message.sourceId() == congestedId ? Math.max(0, 200 - quorum.getNowMs() % 250) * 1000 : 0);
    quorum.runFor(20_000);

    int leaderId = quorum.getLeader().getId();

    assertThatThrownBy(() -> assertThat(leaderId).isNotEqualTo(congestedId))
        .isInstanceOf(AssertionError.class);
  }

  /** Each connection of the leader waits for a processor independently of the others. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void schedulingDelaysOfALoadedLeaderCauseNoHandover(int voterCount) {
    assertNoElection(
        voterCount,
        quorum -> {
          int leaderId = quorum.getLeader().getId();
          RandomGenerator random = quorum.cluster.getScheduler().getRandom();
          quorum.network.setExtraDelayUs(message ->
              message.sourceId() == leaderId
                  ? random.nextLong(random.nextInt(4) == 0 ? 150_000 : 20_000)
                  : 0);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void slowDiskOfTheLeaderDelaysNoCommit(int voterCount) {
    assertNoElection(
        voterCount,
        quorum -> {
          quorum.getLeader().getMachine().setDiskLatencyUs(200_000);
          for (int count = 0; count < 50; count++) {
            long startMs = quorum.getNowMs();
            quorum.waitForConvergence();
            assertThat(quorum.getNowMs() - startMs).isLessThan(5);
            quorum.runFor(100);
          }
        });
  }

  /** The former leader cannot store its vote, and BeginQuorumEpoch waits behind that request. */
  @Test
  void brokersDoNotWaitAtAFormerLeaderWithAStalledDisk() {
    ScriptedQuorum quorum = startQuorum(3, 0);
    quorum.getLeader().getMachine().stallDisk(60_000);
    quorum.waitUntil(() -> quorum.cluster.findLeader() == null);

    assertThat(waitForNextEpochOnObservers(quorum)).isLessThan(50);
  }

  @Test
  void successorHasNeitherASlowLinkNorASlowDisk() {
    ScriptedQuorum quorum = startQuorum(5, 0);
    quorum.cluster.getNode(3).getMachine().setDiskLatencyUs(200_000);
    quorum.cluster.getNode(4).getMachine().stallDisk(60_000);

    injectFault(quorum, Fault.DELAY, id -> id <= 2);
    quorum.runFor(20_000);

    assertThat(quorum.getLeader().getId()).isEqualTo(5);
    assertThat(quorum.getEpoch()).isEqualTo(2);
  }

  @Test
  void namedSuccessorWinsAlthoughEndQuorumEpochArrivesLate() {
    ScriptedQuorum quorum = startQuorum(3, 0);
    quorum.cluster.getNode(2).getMachine().setDiskLatencyUs(20_000);

    quorum.network.setExtraDelayUs(message ->
        (message.sourceId() == 1 ? DELAY_US : 0)
            + (message.body() instanceof EndQuorumEpochRequest ? RETRANSMISSION_US : 0));
    quorum.runFor(10_000);

    assertThat(quorum.getLeader().getId()).isEqualTo(3);
    assertThat(quorum.getEpoch()).isEqualTo(2);
  }

  /** Each voter looks fast until it leads, as under a load that saturates any leader's link. */
  @Test
  void delayThatFollowsTheLeadershipCausesFewHandovers() {
    ScriptedQuorum quorum = new ScriptedQuorum(ClusterSpec.create(3));
    injectFault(
        quorum, Fault.DELAY, id -> quorum.cluster.getNode(id).equals(quorum.cluster.findLeader()));

    quorum.runFor(55_000);
    assertThat(quorum.getEpoch()).isEqualTo(3);
    quorum.runFor(3_600_000);

    // Each voter hands over after 0, 1, 5 and 21 minutes.
    assertThat(quorum.getEpoch()).isLessThanOrEqualTo(1 + 3 * 4);
  }

  @ParameterizedTest
  @EnumSource(names = "TOWLINE", mode = EnumSource.Mode.EXCLUDE)
  void stockVotersAndBrokersFollowAHandover(Implementation stock) {
    for (Fault fault : Fault.values()) {
      ScriptedQuorum quorum =
          startQuorum(List.of(Implementation.TOWLINE, Implementation.TOWLINE, stock), stock, 0);
      QuorumNode impaired = quorum.getLeader();
      int epoch = quorum.getEpoch();

      injectFault(quorum, fault, id -> id == impaired.getId());
      System.out.printf("%s, %s: %d ms%n", fault, stock, waitForNextEpochOnObservers(quorum));
      quorum.runFor(10_000);

      assertThat(quorum.getEpoch()).isEqualTo(epoch + 1);
      assertThat(quorum.getLeader()).isNotEqualTo(impaired);
      assertThat(quorum.getLeader().getImplementation()).isEqualTo(Implementation.TOWLINE);
    }
  }

  @Test
  void probesStopAfterTheDelayEnds() {
    ScriptedQuorum quorum = startQuorum(3, 0);
    var probes = new ArrayList<FetchRequest>();
    quorum.network.addSendListener(message -> {
      if (message.body() instanceof FetchRequest fetch && fetch.maxWaitMs() == 0) {
        probes.add(fetch);
      }
    });
    injectFault(quorum, Fault.DELAY, _ -> true);
    quorum.runFor(5000);
    quorum.network.heal();
    quorum.runFor(8000);
    assertThat(probes).isNotEmpty();
    probes.clear();

    quorum.runFor(10_000);

    assertThat(probes).isEmpty();
  }

  /** The leader's rack holds a second voter, and a rebalance keeps the brokers' disks busy. */
  @Test
  void brokersReachTheSuccessorOfASilentRack() {
    long[] timesMs =
        measureSeeds(
            "silent rack",
            5,
            quorum -> {
              listObservers(quorum).forEach(node -> node.getMachine().setDiskLatencyUs(200_000));
              quorum.runFor(1000);
              quorum.isolate(quorum.getLeader(), quorum.getFollowers().getFirst());
              return waitForNextEpochOnObservers(quorum);
            });

    assertThat(timesMs[SEED_COUNT - 1]).isLessThan(650);
  }

  private static ScriptedQuorum startQuorum(int voterCount, long seed) {
    return startQuorum(
        Collections.nCopies(voterCount, Implementation.TOWLINE), Implementation.TOWLINE, seed);
  }

  private static ScriptedQuorum startQuorum(
      List<Implementation> voters, Implementation observer, long seed) {
    ClusterSpec spec =
        ClusterSpec.create(voters).withObservers(Collections.nCopies(OBSERVER_COUNT, observer));
    var quorum = new ScriptedQuorum(spec, seed);
    Workload.start(quorum.cluster, 50, 0);
    quorum.runFor(1000);
    return quorum;
  }

  private static Stream<ScriptedQuorum> startQuorums(int voterCount) {
    return IntStream.range(0, SEED_COUNT).mapToObj(seed -> startQuorum(voterCount, seed));
  }

  private static long[] measureSeeds(
      String name, int voterCount, ToLongFunction<ScriptedQuorum> measureMs) {
    long[] timesMs = startQuorums(voterCount).mapToLong(measureMs).sorted().toArray();
    System.out.printf(
        "%s: median %d ms, worst %d ms%n", name, timesMs[SEED_COUNT / 2], timesMs[SEED_COUNT - 1]);
    return timesMs;
  }

  private static void assertNoElection(int voterCount, Consumer<ScriptedQuorum> applyFault) {
    startQuorums(voterCount)
        .forEach(quorum -> {
          applyFault.accept(quorum);
          quorum.runFor(20_000);
          assertThat(quorum.getEpoch()).isOne();
        });
  }

  private static void injectFault(ScriptedQuorum quorum, Fault fault, IntPredicate isImpaired) {
    SimulatedNetwork network = quorum.network;
    RandomGenerator random = quorum.cluster.getScheduler().getRandom();
    int voterCount = quorum.cluster.getSpec().getControllerCount();
    switch (fault) {
      case DELAY ->
          network.setExtraDelayUs(message -> isImpaired.test(message.sourceId()) ? DELAY_US : 0);
      case LOSS ->
          network.setExtraDelayUs(message ->
              isImpaired.test(message.sourceId()) && random.nextDouble() < LOSS_PROBABILITY
                  ? RETRANSMISSION_US
                  : 0);
      case NO_BROKERS ->
          network.block(message ->
              isImpaired.test(Math.min(message.sourceId(), message.destinationId()))
                  && Math.max(message.sourceId(), message.destinationId()) > voterCount);
    }
  }

  private static List<QuorumNode> listObservers(ScriptedQuorum quorum) {
    return quorum.cluster.getNodes().stream().filter(node -> !node.isController()).toList();
  }

  /** Returns the time until every observer has a record of a later leader. */
  private static long waitForNextEpochOnObservers(ScriptedQuorum quorum) {
    int epoch = quorum.getEpoch();
    long startMs = quorum.getNowMs();
    List<QuorumNode> observers = listObservers(quorum);
    quorum.waitUntil(
        () -> observers.stream().allMatch(node -> node.getView().log().end().epoch() > epoch));
    return quorum.getNowMs() - startMs;
  }
}
