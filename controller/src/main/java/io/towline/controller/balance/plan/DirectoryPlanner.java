package io.towline.controller.balance.plan;

import io.towline.controller.balance.load.Volumes;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.DescribeLogDirsResponse;
import io.towline.protocol.message.data.DescribeLogDirsResponse.Directory;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Chooses the next move between one broker's log directories, as a pure function of its
 * DescribeLogDirs response. Each directory should hold bytes in proportion to its capacity.
 */
public final class DirectoryPlanner {
  private static final double MAX_DEVIATION = 0.1;

  /**
   * A replica and its destination.
   *
   * @param isRepair whether its directory is filling, and not only above its share
   */
  public record DirectoryMove(
      String topicName, int index, long sizeBytes, String path, boolean isRepair) {}

  private DirectoryPlanner() {}

  /**
   * Returns nothing if the directories are even, or if a move between them is in progress.
   *
   * @param isManual whether only a repair may move the partition with a topic name and an index
   */
  public static Optional<DirectoryMove> findMove(
      DescribeLogDirsResponse response, int maxDiskPercent, BiPredicate<String, Integer> isManual) {
    List<Directory> directories =
        response.results().stream()
            .filter(directory -> directory.errorCode() == ErrorCode.NONE.code())
            .filter(directory -> directory.totalBytes() > 0)
            .toList();
    List<Directory> open =
        directories.stream().filter(directory -> !directory.isCordoned()).toList();
    if (directories.size() < 2 || open.isEmpty() || isMoving(response)) {
      return Optional.empty();
    }
    double usage =
        (double) open.stream().mapToLong(DirectoryPlanner::sumBytes).sum()
            / open.stream().mapToLong(Directory::totalBytes).sum();
    ToDoubleFunction<Directory> getExcess =
        directory -> sumBytes(directory) - usage * directory.totalBytes();

    var volumes = new Volumes(response, /* isTowline= */ false);
    ToLongFunction<Directory> getHeadroom =
        directory -> getHeadroom(volumes, directory, maxDiskPercent);
    int fillingPercent = PlanInput.getFillingPercent(maxDiskPercent);
    List<Directory> filling =
        directories.stream()
            .filter(directory -> getHeadroom(volumes, directory, fillingPercent) < 0)
            .sorted(Comparator.comparingLong(getHeadroom))
            .toList();
    if (!filling.isEmpty()) {
      Directory emptiest = Collections.max(open, Comparator.comparingLong(getHeadroom));
      // The replica that comes closest to the excess.
      return filling.stream()
          .flatMap(source ->
              streamMoves(source, emptiest, getHeadroom.applyAsLong(emptiest), /* isRepair= */ true)
                  .min(
                      Comparator.comparingLong(
                          move -> Math.abs(move.sizeBytes() + getHeadroom.applyAsLong(source))))
                  .stream())
          .findFirst();
    }
    Directory source = open.stream().max(Comparator.comparingDouble(getExcess)).orElseThrow();
    Directory destination = open.stream().min(Comparator.comparingDouble(getExcess)).orElseThrow();
    double excess = getExcess.applyAsDouble(source);
    double deficit = -getExcess.applyAsDouble(destination);
    double margin = Metric.BYTES.getMargin(usage * source.totalBytes(), MAX_DEVIATION);
    if (excess <= margin
        && deficit <= Metric.BYTES.getMargin(usage * destination.totalBytes(), MAX_DEVIATION)) {
      return Optional.empty();
    }
    // A move of half the difference is best, and one of the whole would only reverse it.
    double difference = excess + deficit;
    return streamMoves(
            source, destination, getHeadroom.applyAsLong(destination), /* isRepair= */ false)
        .filter(move ->
            move.sizeBytes() < difference - margin / 2
                && !isManual.test(move.topicName(), move.index()))
        .min(Comparator.comparingDouble(move -> Math.abs(move.sizeBytes() - difference / 2)));
  }

  public static boolean isMoving(DescribeLogDirsResponse response) {
    return response.results().stream()
        .flatMap(DirectoryPlanner::streamLogs)
        .anyMatch(DescribeLogDirsResponse.Partition::isFutureKey);
  }

  private static Stream<DirectoryMove> streamMoves(
      Directory source, Directory destination, long maxSizeBytes, boolean isRepair) {
    return source.topics().stream()
        .flatMap(topic ->
            topic.partitions().stream()
                .filter(log -> log.partitionSize() > 0 && log.partitionSize() <= maxSizeBytes)
                .map(log ->
                    new DirectoryMove(
                        topic.name(),
                        log.partitionIndex(),
                        log.partitionSize(),
                        destination.logDir(),
                        isRepair)));
  }

  private static long getHeadroom(Volumes volumes, Directory directory, int percent) {
    return volumes.getHeadroomBytes(volumes.findIndex(directory.logDir()), percent);
  }

  private static long sumBytes(Directory directory) {
    return streamLogs(directory).mapToLong(DescribeLogDirsResponse.Partition::partitionSize).sum();
  }

  private static Stream<DescribeLogDirsResponse.Partition> streamLogs(Directory directory) {
    return directory.topics().stream().flatMap(topic -> topic.partitions().stream());
  }
}
