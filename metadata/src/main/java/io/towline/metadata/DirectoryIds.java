package io.towline.metadata;

import io.towline.protocol.Uuid;

/** The reserved log directory ids. */
public final class DirectoryIds {
  /** The replica predates directory assignment. Counts as online. */
  public static final Uuid MIGRATING = Uuid.ZERO;

  /** The broker has not yet reported its choice. Counts as online. */
  public static final Uuid UNASSIGNED = new Uuid(0, 1);

  /** The replica is in an offline directory whose id is unknown. */
  public static final Uuid LOST = new Uuid(0, 2);

  private DirectoryIds() {}
}
