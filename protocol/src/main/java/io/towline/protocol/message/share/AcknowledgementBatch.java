package io.towline.protocol.message.share;

/**
 * The outcomes of the records from {@code firstOffset} to {@code lastOffset}.
 *
 * @param types one for each offset, or one for all
 */
public record AcknowledgementBatch(long firstOffset, long lastOffset, byte[] types) {
  /** The offset has no record. */
  public static final byte GAP = 0;

  public static final byte ACCEPT = 1;
  public static final byte RELEASE = 2;
  public static final byte REJECT = 3;
  public static final byte RENEW = 4;
}
