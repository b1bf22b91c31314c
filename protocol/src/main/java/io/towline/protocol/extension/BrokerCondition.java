package io.towline.protocol.extension;

import io.towline.protocol.Uuid;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a broker has measured about itself. A heartbeat carries it in {@code offlineLogDirs} as a
 * reserved directory id, which no broker registers and every other controller therefore ignores.
 */
public enum BrokerCondition {
  NORMAL(90),
  /** Its threads wait for a processor, which explains why its peers find it slow. */
  CPU_BOUND(91),
  /** Its own syncs stall, or take much longer than those of its followers. */
  SLOW_DISK(92);

  private final long lowIdBits;

  BrokerCondition(long lowIdBits) {
    this.lowIdBits = lowIdBits;
  }

  /** Returns the condition that {@link #appendTo} has added, or null if there is none. */
  public static @Nullable BrokerCondition findIn(List<Uuid> offlineDirectoryIds) {
    for (BrokerCondition condition : values()) {
      if (offlineDirectoryIds.contains(condition.getDirectoryId())) {
        return condition;
      }
    }
    return null;
  }

  /** Returns a copy of {@code offlineDirectoryIds} that also reports this condition. */
  public List<Uuid> appendTo(List<Uuid> offlineDirectoryIds) {
    return Stream.concat(offlineDirectoryIds.stream(), Stream.of(getDirectoryId())).toList();
  }

  private Uuid getDirectoryId() {
    return new Uuid(0, lowIdBits);
  }
}
