package io.towline.coordinator.transaction;

import io.towline.protocol.MalformedInputException;
import java.util.Arrays;

/** The states of a transactional id, with their codes in records and their names in responses. */
enum TransactionState {
  EMPTY(0, "Empty"),
  ONGOING(1, "Ongoing"),
  PREPARE_COMMIT(2, "PrepareCommit"),
  PREPARE_ABORT(3, "PrepareAbort"),
  COMPLETE_COMMIT(4, "CompleteCommit"),
  COMPLETE_ABORT(5, "CompleteAbort"),
  /** Never stored, but a valid filter of a listing. */
  DEAD(6, "Dead"),
  /** Never stored, but a valid filter of a listing. */
  PREPARE_EPOCH_FENCE(7, "PrepareEpochFence");

  final byte code;
  final String displayName;

  TransactionState(int code, String displayName) {
    this.code = (byte) code;
    this.displayName = displayName;
  }

  static TransactionState forCode(byte code) {
    return Arrays.stream(values())
        .filter(state -> state.code == code)
        .findFirst()
        .orElseThrow(() -> new MalformedInputException("Unknown transaction state=" + code));
  }

  /** Whether the outcome is decided, and markers may be missing. */
  boolean isPrepared() {
    return this == PREPARE_COMMIT || this == PREPARE_ABORT;
  }

  boolean isCommitted() {
    return this == PREPARE_COMMIT || this == COMPLETE_COMMIT;
  }

  boolean isAborted() {
    return this == PREPARE_ABORT || this == COMPLETE_ABORT;
  }
}
