package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.transaction.TransactionShard;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Distribution;
import io.towline.testkit.Mutation;
import io.towline.testkit.fault.FaultKind;
import io.towline.testkit.fault.FaultRun;
import io.towline.testkit.fault.FaultRun.Variant;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The fault harness's clients and checks find transaction bugs in real brokers. */
@NeedsCompiler
class PlantedServerBugTest {
  private static final String HANGING_RULE = "no hanging transaction";

  @TempDir Path directory;

  /** Each bug affects one of the harness's three transactional ids. */
  @Test
  void catchesWrongOutcomesAndAMissingFence() throws Exception {
    var wrongOutcomes =
        new Mutation(
            TransactionShard.class,
            "prepareOutcome(id, isCommit,",
            "prepareOutcome(id, name.equals(\"billing\") || (isCommit && !name.equals(\"payroll\")),");
    var missingFence =
        new Mutation(
            TransactionShard.class,
            "abortAndFence(id, sender);",
            "if (name.equals(\"shipping\")) { return completedFuture(id.producer); } abortAndFence(id, sender);");
    assertThat(findViolatedRules(wrongOutcomes, missingFence))
        .contains("no aborted read", "a transaction is atomic", "a fenced producer commits nothing")
        .doesNotContain(HANGING_RULE);
  }

  @Test
  void catchesATransactionThatNeverTimesOut() throws Exception {
    var missingTimeout =
        new Mutation(
            TransactionShard.class,
            "getRemainingMs(getTransactionAgeMs(id), id.timeoutMs)",
            "Integer.MAX_VALUE");
    assertThat(findViolatedRules(missingTimeout)).contains(HANGING_RULE);
  }

  private Set<String> findViolatedRules(Mutation... mutations) throws Exception {
    Optional<Path> launcher = Optional.of(buildDistribution(List.of(mutations)));
    return new FaultRun(
            directory.resolve("run"), 1, 0, Set.of(Variant.TRANSACTION_VERSION_1), launcher)
        .injectFaults(Set.of(FaultKind.PAUSE), 5, 1)
        .getViolatedRules();
  }

  /** Returns the launcher of a copy of this build with {@code mutations} in its coordinator. */
  private Path buildDistribution(List<Mutation> mutations) throws Exception {
    Path classes = Files.createDirectory(directory.resolve("classes"));
    Mutation.compileClasses(classes, mutations);
    Path original = Distribution.getOutputDirectory("server").resolve("dist");
    Path copy = directory.resolve("dist");
    ChildProcess.run(
            new ProcessBuilder("cp", "-rL", original.toString(), copy.toString()), directory)
        .requireSuccess();
    try (var jars = Files.newDirectoryStream(copy.resolve("lib"), "towline-coordinator*.jar")) {
      String jar = jars.iterator().next().toString();
      ToolProvider tool = ToolProvider.findFirst("jar").orElseThrow();
      assertThat(tool.run(System.out, System.err, "-uf", jar, "-C", classes.toString(), "io"))
          .isZero();
    }
    return copy.resolve("bin/towline");
  }
}
