package io.towline.protocol.message.share;

/** The stored state of the records from {@code firstOffset} to {@code lastOffset}. */
public record StateBatch(
    long firstOffset, long lastOffset, byte deliveryState, short deliveryCount) {
  public static final byte AVAILABLE = 0;
  public static final byte ACKNOWLEDGED = 2;

  /** The records are yet to be written to the dead-letter topic. */
  public static final byte ARCHIVING = 3;

  public static final byte ARCHIVED = 4;
}
