package io.towline.broker.partition.follower;

import io.towline.protocol.ErrorCode;

/** What a follower has done with one partition of its leader's response. */
public sealed interface FetchOutcome {
  FetchOutcome APPLIED = new Applied();

  /** The next fetch can follow at once. */
  record Applied() implements FetchOutcome {}

  /** The follower repeats its fetch after a backoff, and logs {@code reason} if that persists. */
  record Unapplied(String reason) implements FetchOutcome {}

  static FetchOutcome of(boolean isApplied, String reason) {
    return isApplied ? APPLIED : new Unapplied(reason);
  }

  static FetchOutcome ofError(short errorCode) {
    return new Unapplied("its response has error " + ErrorCode.forCode(errorCode));
  }
}
