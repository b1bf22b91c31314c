package io.towline.coordinator.transaction;

/** A producer id and one of its epochs. */
public record ProducerIdentity(long id, short epoch) {
  /** Whether the next epoch may not go to a producer. The highest one is reserved for markers. */
  boolean isExhausted() {
    return epoch >= Short.MAX_VALUE - 1;
  }

  ProducerIdentity incrementEpoch() {
    return new ProducerIdentity(id, (short) Math.min(epoch + 1, Short.MAX_VALUE));
  }
}
