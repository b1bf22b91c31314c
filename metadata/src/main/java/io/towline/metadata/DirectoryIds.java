package io.towline.metadata;

import io.towline.protocol.Uuid;
import org.jspecify.annotations.Nullable;

/** The reserved log directory ids. */
public final class DirectoryIds {
  /** The replica predates directory assignment. Counts as online. */
  public static final Uuid MIGRATING = Uuid.ZERO;

  /** The broker has not yet reported its choice. Counts as online. */
  public static final Uuid UNASSIGNED = new Uuid(0, 1);

  /** The replica is in an offline directory whose id is unknown. */
  public static final Uuid LOST = new Uuid(0, 2);

  private DirectoryIds() {}

  /** Returns the directory of a new replica. A broker with several reports its choice later. */
  public static Uuid getInitialDirectory(@Nullable Broker broker) {
    if (broker == null || broker.logDirs().isEmpty()) {
      return MIGRATING;
    }
    return broker.logDirs().size() == 1 ? broker.logDirs().getFirst() : UNASSIGNED;
  }
}
