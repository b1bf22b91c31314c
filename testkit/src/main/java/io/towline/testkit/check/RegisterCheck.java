package io.towline.testkit.check;

import io.towline.testkit.history.Event.RegisterRead;
import io.towline.testkit.history.Event.RegisterWrite;
import io.towline.testkit.history.History;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Checks committed offsets and replica assignments: a read returns a value that was written, and
 * that no acknowledged write had replaced before the read started.
 */
final class RegisterCheck {
  private RegisterCheck() {}

  static void checkHistory(History history, Report report) {
    var versions = new NodeVersions(history);
    var writesByRegister = history.groupEvents(RegisterWrite.class, RegisterWrite::register);
    history
        .groupEvents(RegisterRead.class, RegisterRead::register)
        .forEach((register, reads) -> {
          List<RegisterWrite> writes = writesByRegister.getOrDefault(register, List.of());
          // A new or deposed stock coordinator answers from outdated state, but loses nothing.
          reads.forEach(read ->
              checkRead(
                  read,
                  versions.isStock(read.brokerId()) && !read.equals(reads.getLast()),
                  writes,
                  report));
          String kind = getKind(register);
          report.addCount(kind + " reads", reads.size());
          report.addCount(
              kind + " writes", writes.stream().filter(RegisterWrite::acknowledged).count());
        });
    writesByRegister.keySet().stream()
        .map(RegisterCheck::getKind)
        .distinct()
        .filter(kind -> report.getCount(kind + " reads") == 0)
        .forEach(kind -> report.addViolation("coverage", "The history has no " + kind + " reads"));
    report.addRequiredCount("register reads", history.selectEvents(RegisterRead.class).size());
  }

  private static String getKind(String register) {
    return register.replaceFirst("/.*", "");
  }

  private static void checkRead(
      RegisterRead read, boolean isFromStock, List<RegisterWrite> writes, Report report) {
    Optional<RegisterWrite> latest =
        writes.stream()
            .filter(write -> write.acknowledged() && write.endMicros() < read.startMicros())
            .max(Comparator.comparingLong(RegisterWrite::startMicros));
    long replacedBeforeMicros = latest.map(RegisterWrite::startMicros).orElse(Long.MIN_VALUE);
    boolean isPossible =
        read.value().equals(RegisterRead.UNSET)
            ? latest.isEmpty()
            : writes.stream()
                .anyMatch(write ->
                    write.value().equals(read.value())
                        && write.startMicros() <= read.endMicros()
                        && (!write.definite() || write.endMicros() >= replacedBeforeMicros));
    if (!isPossible) {
      report.addWrongAnswer(
          StockBug.OUTDATED_COORDINATOR,
          isFromStock,
          "read returns the latest write",
          read,
          latest);
    }
  }
}
