package io.towline.protocol;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A 128-bit identifier whose text form is unpadded URL-safe base64. */
public record Uuid(long high, long low) implements Comparable<Uuid> {
  public static final Uuid ZERO = new Uuid(0, 0);
  public static final Uuid METADATA_TOPIC_ID = new Uuid(0, 1);
  private static final int SIZE_BYTES = 16;
  private static final int RESERVED_COUNT = 100;

  /**
   * Returns an id that is not reserved and has no hyphen, which a command line would take for an
   * option.
   */
  public static Uuid generate(RandomGenerator random) {
    while (true) {
      var id = new Uuid(random.nextLong(), random.nextLong());
      if (!id.isReserved() && id.toString().indexOf('-') < 0) {
        return id;
      }
    }
  }

  /**
   * Parses the text form.
   *
   * @throws IllegalArgumentException if {@code text} is not 16 bytes in URL-safe base64
   */
  public static Uuid parse(String text) {
    var bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
    if (bytes.remaining() != SIZE_BYTES) {
      throw new IllegalArgumentException(
          "'%s' decodes to %d bytes, expected %d".formatted(text, bytes.remaining(), SIZE_BYTES));
    }
    return new Uuid(bytes.getLong(), bytes.getLong());
  }

  public boolean isReserved() {
    return high == 0 && low >= 0 && low < RESERVED_COUNT;
  }

  // The implicit equals and hashCode use method handles, which are slow until they are compiled.
  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof Uuid other && high == other.high && low == other.low;
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(high) + Long.hashCode(low);
  }

  @Override
  public int compareTo(Uuid other) {
    return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
  }

  @Override
  public String toString() {
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(ByteBuffer.allocate(SIZE_BYTES).putLong(high).putLong(low).array());
  }
}
