package io.towline.controller.election;

/** How a partition change chooses its leader. */
public enum Election {
  /** Keeps a valid leader, or else elects a replica that has every acknowledged record. */
  CLEAN,
  /** Like {@link #CLEAN}, but the first replica takes over if it is valid. */
  PREFERRED,
  /** Like {@link #CLEAN}, but any live replica is better than no leader. */
  UNCLEAN,
  /** {@link #UNCLEAN} if the topic's configuration allows it, otherwise {@link #CLEAN}. */
  CONFIGURED
}
