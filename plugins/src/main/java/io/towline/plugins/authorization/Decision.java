package io.towline.plugins.authorization;

/** The outcome of a {@link Check}. */
enum Decision {
  ALLOWED,
  /** The plug-in was told to log the denial. */
  DENIED,
  /** The plug-in was told not to log the denial. */
  DENIED_WITHOUT_LOG,
  /** The plug-in threw or timed out. */
  FAILED;

  static Decision fromResult(boolean isAllowed, boolean logsDenial) {
    if (isAllowed) {
      return ALLOWED;
    }
    return logsDenial ? DENIED : DENIED_WITHOUT_LOG;
  }
}
