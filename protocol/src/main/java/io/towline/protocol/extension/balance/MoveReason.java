package io.towline.protocol.extension.balance;

/** Why a partition moves, in order of priority. */
public enum MoveReason {
  REBUILD,
  REPLICATION_FACTOR,
  DRAIN,
  DISK,
  RACK,
  BALANCE
}
