package io.towline.server.training;

import static java.util.Objects.requireNonNull;

import io.towline.server.local.TemporaryLayout;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParentCommand;

/** {@code towline train}. The start script adds the JVM options that record the cache. */
@Command(
    name = "train",
    description = {
      "Runs a temporary cluster for a few seconds and stores the JVM's classes and profiles, which makes every later start and failover faster.",
      "Repeat it after upgrading Towline or the JDK."
    },
    footer = {"", "Example:", "  towline train"})
public final class TrainCommand implements Callable<Integer> {
  @ParentCommand private @Nullable CommandRunner parent;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var temporary =
        TemporaryLayout.create(
            "towline-train-", TrainingRun.CLUSTER_SIZE, TrainingRun.CLUSTER_SIZE)) {
      try (var run = new TrainingRun(temporary.getLayout(), requireNonNull(parent))) {
        run.execute();
      } finally {
        temporary.getLayout().deleteDirectory();
      }
    }
    return 0;
  }
}
