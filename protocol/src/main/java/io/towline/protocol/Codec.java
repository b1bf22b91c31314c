package io.towline.protocol;

import java.nio.ByteBuffer;

/**
 * Reads and writes one {@link Schema} record. Implementations are generated and stateless.
 *
 * @param <T> the record type
 */
public interface Codec<T> {
  short minVersion();

  short maxVersion();

  boolean isFlexible(short version);

  /**
   * Decodes one value from the remaining bytes of {@code buffer}. A {@link Records} field shares
   * its memory.
   */
  T decode(ByteBuffer buffer, short version);

  /** Encodes {@code value} into a new heap buffer. */
  ByteBuffer encode(T value, short version);
}
