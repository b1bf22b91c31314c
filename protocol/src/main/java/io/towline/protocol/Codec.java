package io.towline.protocol;

import java.nio.ByteBuffer;

/**
 * Reads and writes one {@link Schema} record. Subclasses are generated and stateless.
 *
 * @param <T> the record type
 */
public abstract class Codec<T> {
  private final Class<T> type;
  private final int minForwardedVersion;
  private final short minVersion;
  private final short maxVersion;
  private final int flexibleSince;

  protected Codec(
      Class<T> type, int minForwardedVersion, int minVersion, int maxVersion, int flexibleSince) {
    this.minForwardedVersion = minForwardedVersion;
    this.type = type;
    this.minVersion = (short) minVersion;
    this.maxVersion = (short) maxVersion;
    this.flexibleSince = flexibleSince;
  }

  public final Class<T> type() {
    return type;
  }

  public final short minVersion() {
    return minVersion;
  }

  public final short maxVersion() {
    return maxVersion;
  }

  public final boolean supportsVersion(int version) {
    return version >= minVersion && version <= maxVersion;
  }

  public final boolean isFlexible(short version) {
    return version >= flexibleSince;
  }

  /**
   * Decodes one value from the start of the remaining bytes of {@code buffer}, whose position does
   * not change. A {@link Records} field shares its memory.
   *
   * @throws MalformedInputException if the bytes or {@code version} are invalid
   */
  public final T decode(ByteBuffer buffer, short version) {
    return read(new WireReader(buffer), version);
  }

  /** Encodes {@code value} into a new heap buffer. */
  public final ByteBuffer encode(T value, short version) {
    var writer = new WireWriter();
    write(writer, value, version);
    return writer.toBuffer();
  }

  /**
   * Consumes one value from {@code reader}.
   *
   * @throws MalformedInputException if the bytes or {@code version} are invalid
   */
  public final T read(WireReader reader, short version) {
    if (!supportsVersion(version)) {
      throw new MalformedInputException(describeUnsupportedVersion(version));
    }
    return readFields(reader, version);
  }

  /** Appends {@code value} to {@code writer}, dropping the fields that {@code version} lacks. */
  public final void write(WireWriter writer, T value, short version) {
    if (!supportsVersion(version)) {
      throw new IllegalArgumentException(describeUnsupportedVersion(version));
    }
    writeFields(writer, value, version);
  }

  /** Like {@link #read}, but accepts the versions of {@link Schema#hasRemovedVersions} too. */
  public final T readForwarded(WireReader reader, short version) {
    return isRemoved(version) ? readFields(reader, version) : read(reader, version);
  }

  /** Like {@link #write}, but accepts the versions of {@link Schema#hasRemovedVersions} too. */
  public final void writeForwarded(WireWriter writer, T value, short version) {
    if (isRemoved(version)) {
      writeFields(writer, value, version);
    } else {
      write(writer, value, version);
    }
  }

  /** Calls {@link #write} for a caller that knows the value's type only at run time. */
  public final void writeObject(WireWriter writer, Object value, short version) {
    write(writer, type.cast(value), version);
  }

  protected abstract T readFields(WireReader reader, short version);

  protected abstract void writeFields(WireWriter writer, T value, short version);

  private boolean isRemoved(short version) {
    return version >= minForwardedVersion && version < minVersion;
  }

  private String describeUnsupportedVersion(short version) {
    return "%s has versions %d to %d, not version=%d"
        .formatted(type.getSimpleName(), minVersion, maxVersion, version);
  }
}
