package io.towline.broker.client;

/** A producer's library. Other classes ask for a behavior, and never compare with a constant. */
public enum ClientProfile {
  /** The Java client, and any that is not recognized. */
  DEFAULT,
  LIBRDKAFKA,
  KAFKA_PYTHON,
  KAFKAJS,
  SARAMA,
  FRANZ_GO;

  /** After any error, it can report a success for records that it has not sent again. */
  public boolean losesRecordsInRetries() {
    return this == KAFKAJS;
  }

  /**
   * It gives the sequence of a failed batch to the next one, and never raises its epoch, so that
   * OUT_OF_ORDER_SEQUENCE_NUMBER would stop it.
   */
  public boolean reusesSequencesWithoutRecovery() {
    return this == KAFKAJS;
  }

  /** It can reuse a sequence for other records, but never changes the timestamps of a retry. */
  public boolean keepsRetryTimestamps() {
    return this == FRANZ_GO || this == KAFKA_PYTHON;
  }

  /** It runs its interceptors again for a retry, and those usually change headers. */
  public boolean rewritesRetryHeaders() {
    return this == SARAMA;
  }

  /** It can restart at sequence 0 in the same epoch, and retries only its last five batches. */
  public boolean restartsSequences() {
    return this == FRANZ_GO;
  }

  /** It raises its epoch after a sequence error, even while it retries the missing batch. */
  public boolean raisesEpochAfterGap() {
    return this == LIBRDKAFKA;
  }

  /** It takes NOT_LEADER_OR_FOLLOWER as proof that the batch is not stored. */
  public boolean assumesRedirectedBatchIsUnstored() {
    return this == FRANZ_GO;
  }
}
