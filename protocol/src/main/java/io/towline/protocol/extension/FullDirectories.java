package io.towline.protocol.extension;

import io.towline.protocol.Uuid;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The log directories in which a broker refuses producers. A heartbeat carries them at the end of
 * {@code offlineLogDirs}: a reserved id, and then the bitwise complement of each id. No broker
 * registers such ids, so every other controller ignores them.
 */
public record FullDirectories(Set<Uuid> directoryIds) {
  public static final FullDirectories NONE = new FullDirectories(Set.of());

  private static final Uuid MARKER_ID = new Uuid(0, 95);

  /** Returns the directories that {@link #appendTo} has added. */
  public static FullDirectories findIn(List<Uuid> offlineDirectoryIds) {
    int markerIndex = offlineDirectoryIds.indexOf(MARKER_ID);
    return markerIndex < 0
        ? NONE
        : new FullDirectories(
            offlineDirectoryIds.stream()
                .skip(markerIndex + 1L)
                .map(FullDirectories::computeComplement)
                .collect(Collectors.toUnmodifiableSet()));
  }

  public boolean isEmpty() {
    return directoryIds.isEmpty();
  }

  /** Returns {@code offlineDirectoryIds} with these directories. No other id may follow them. */
  public List<Uuid> appendTo(List<Uuid> offlineDirectoryIds) {
    return isEmpty()
        ? offlineDirectoryIds
        : Stream.of(
                offlineDirectoryIds,
                List.of(MARKER_ID),
                directoryIds.stream().map(FullDirectories::computeComplement).sorted().toList())
            .flatMap(List::stream)
            .toList();
  }

  private static Uuid computeComplement(Uuid id) {
    return new Uuid(~id.high(), ~id.low());
  }

  /** A replica's directory that its broker has not registered counts as full if any is. */
  public boolean includesDirectory(Uuid directoryId, List<Uuid> registeredIds) {
    return directoryIds.contains(directoryId)
        || (!isEmpty() && !registeredIds.contains(directoryId));
  }
}
