package io.towline.testkit.fault;

import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Option;

/** The options that describe a local cluster. */
final class ClusterOptions {
  @Option(names = "--voters", description = "The number of controllers.")
  int controllerCount = 5;

  @Option(names = "--stock-controllers", description = "How many of them are stock.")
  int stockControllerCount;

  @Option(
      names = "--variants",
      split = ",",
      paramLabel = "VARIANT",
      description = "Any of ${COMPLETION-CANDIDATES}.")
  Set<FaultRun.Variant> variants = EnumSet.noneOf(FaultRun.Variant.class);

  FaultRun createRun(Path directory, Optional<Path> launcher) {
    return new FaultRun(
        directory.toAbsolutePath(),
        controllerCount,
        stockControllerCount,
        variants,
        launcher.map(Path::toAbsolutePath));
  }
}
