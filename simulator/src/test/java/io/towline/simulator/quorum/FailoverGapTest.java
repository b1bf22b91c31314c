package io.towline.simulator.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.raft.core.io.QuorumReplica;
import io.towline.simulator.fault.FaultKind;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The simulated time from a leader's failure under load until an observer has a record of the next
 * leader, for five Towline voters and for five modelled stock voters.
 */
class FailoverGapTest {
  private static final int SEED_COUNT = 50;

  private record Sample(long gapMs, int epochCount, long candidateCount) {}

  @ParameterizedTest
  @CsvSource({"KILL, 10", "CLEAN_SHUTDOWN, 5", "POWER_LOSS, 3"})
  void gapIsShorterThanStocks(FaultKind fault, int factor) {
    List<Sample> towline = measureGaps(Implementation.TOWLINE, fault);
    List<Sample> stock = measureGaps(Implementation.STOCK_4_4, fault);

    System.out.printf("%s: Towline %s; stock %s%n", fault, describe(towline), describe(stock));
    assertThat(getMedianMs(towline) * factor).isLessThan(getMedianMs(stock));
    assertThat(towline).allMatch(sample -> sample.epochCount == 1);
  }

  /**
   * Votes leave only after the candidate's write, and another voter can win pre-votes meanwhile.
   */
  @ParameterizedTest
  @CsvSource({"KILL, 200", "KILL, 3000", "POWER_LOSS, 200", "POWER_LOSS, 3000"})
  void slowDisksDoNotProduceCompetingCandidates(FaultKind fault, int roundTripUs) {
    List<Sample> samples =
        measureGaps(seed -> {
          ScriptedQuorum quorum = startQuorum(Implementation.TOWLINE, seed);
          quorum.network.setLatencyUs(roundTripUs / 2);
          quorum.cluster.getNodes().forEach(node -> node.getMachine().setDiskLatencyUs(10_000));
          return measureOnce(quorum, fault);
        });
    System.out.printf(
        "%s, round trip %d us, slow disks: %s%n", fault, roundTripUs, describe(samples));

    assertThat(samples).allMatch(sample -> sample.candidateCount == 1);
  }

  private static List<Sample> measureGaps(Implementation implementation, FaultKind fault) {
    return measureGaps(seed -> measureOnce(startQuorum(implementation, seed), fault));
  }

  private static List<Sample> measureGaps(IntFunction<Sample> measureSeed) {
    return IntStream.range(0, SEED_COUNT)
        .mapToObj(measureSeed)
        .sorted(Comparator.comparingLong(Sample::gapMs))
        .toList();
  }

  private static ScriptedQuorum startQuorum(Implementation implementation, long seed) {
    ClusterSpec spec =
        ClusterSpec.create(Collections.nCopies(5, implementation))
            .withObservers(List.of(implementation));
    return new ScriptedQuorum(spec, seed);
  }

  private static Sample measureOnce(ScriptedQuorum quorum, FaultKind fault) {
    quorum.runFor(10);
    Workload workload = Workload.start(quorum.cluster, 1, 0);
    quorum.runFor(100);
    QuorumNode leader = quorum.getLeader();
    QuorumNode observer = quorum.cluster.getNode(6);
    int epoch = quorum.getEpoch();
    long startMs = quorum.getNowMs();
    List<String> trace = quorum.startTrace();
    switch (fault) {
      case KILL -> leader.kill();
      case POWER_LOSS -> leader.losePower();
      default -> leader.getHost().submit(QuorumReplica::beginShutdown);
    }
    quorum.waitUntil(() ->
        observer.getView().log().getPositionAt(observer.getHost().getDeliveredOffset()).epoch()
            > epoch);
    long gapMs = quorum.getNowMs() - startMs;
    workload.stop();
    quorum.runFor(2000);
    long candidateCount = trace.stream().filter(line -> line.contains(": CANDIDATE")).count();
    return new Sample(gapMs, quorum.getEpoch() - epoch, candidateCount);
  }

  private static long getMedianMs(List<Sample> samples) {
    return samples.get(samples.size() / 2).gapMs;
  }

  private static String describe(List<Sample> samples) {
    return "median %d ms, worst %d ms, %d of %d in one epoch, %d with one candidate"
        .formatted(
            getMedianMs(samples),
            samples.getLast().gapMs,
            samples.stream().filter(sample -> sample.epochCount == 1).count(),
            samples.size(),
            samples.stream().filter(sample -> sample.candidateCount == 1).count());
  }
}
