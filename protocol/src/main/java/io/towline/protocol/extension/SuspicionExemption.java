package io.towline.protocol.extension;

import io.towline.protocol.Uuid;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which brokers must not be suspected, because their clients fail when a leadership moves. A
 * heartbeat carries it as a reserved directory id, like a {@link BrokerCondition}.
 */
public enum SuspicionExemption {
  /** The sender is exempt. */
  SENDER(93),
  /** The last heartbeat response said that some broker is exempt, which a new controller needs. */
  ANY_BROKER(94);

  private final long lowIdBits;

  SuspicionExemption(long lowIdBits) {
    this.lowIdBits = lowIdBits;
  }

  public boolean isReportedIn(List<Uuid> offlineDirectoryIds) {
    return offlineDirectoryIds.contains(new Uuid(0, lowIdBits));
  }

  /** Returns a copy of {@code offlineDirectoryIds} that also reports this exemption. */
  public List<Uuid> appendTo(List<Uuid> offlineDirectoryIds) {
    return Stream.concat(offlineDirectoryIds.stream(), Stream.of(new Uuid(0, lowIdBits))).toList();
  }
}
