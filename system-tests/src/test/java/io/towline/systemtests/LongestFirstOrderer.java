package io.towline.systemtests;

import io.towline.testkit.Distribution;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.ClassDescriptor;
import org.junit.jupiter.api.ClassOrderer;
import org.junit.jupiter.api.ClassOrdererContext;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Starts the classes that take longest first, so that no cluster runs alone at the end. */
public final class LongestFirstOrderer implements ClassOrderer {
  /** Rows of {@code target/suites/durations.csv}, which {@code ./build verify} writes. */
  private static final String DURATIONS_FILE = "system-tests/durations.csv";

  private record ClassDuration(int totalSeconds, int longestTestSeconds) {}

  @Override
  public void orderClasses(ClassOrdererContext context) {
    Map<String, ClassDuration> durations = readDurations();
    context
        .getClassDescriptors()
        .sort(
            Comparator.<ClassDescriptor>comparingInt(
                    type -> estimateSeconds(type, durations.get(type.getTestClass().getName())))
                .reversed());
  }

  /** A class that has not been measured counts as the longest. */
  private static int estimateSeconds(ClassDescriptor type, @Nullable ClassDuration duration) {
    if (duration == null) {
      return Integer.MAX_VALUE;
    }
    boolean isSequential =
        type.findAnnotation(Execution.class)
            .filter(execution -> execution.value() == ExecutionMode.SAME_THREAD)
            .isPresent();
    return isSequential ? duration.totalSeconds() : duration.longestTestSeconds();
  }

  private static Map<String, ClassDuration> readDurations() {
    try (Stream<String> lines =
        Files.lines(Distribution.getRepositoryRoot().resolve(DURATIONS_FILE))) {
      return lines
          .skip(1)
          .map(line -> line.split(",", -1))
          .collect(
              Collectors.toMap(
                  fields -> fields[0],
                  fields ->
                      new ClassDuration(Integer.parseInt(fields[1]), Integer.parseInt(fields[2]))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
