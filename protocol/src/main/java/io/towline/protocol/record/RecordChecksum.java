package io.towline.protocol.record;

import java.util.zip.CRC32C;

/**
 * The checksum of the records that a {@link RecordCursor} has passed, without their timestamps. It
 * does not depend on the compression. Not thread-safe.
 */
public final class RecordChecksum {
  final CRC32C keysAndValues = new CRC32C();
  final CRC32C headers = new CRC32C();

  public long getValue() {
    return keysAndValues.getValue() << Integer.SIZE | headers.getValue();
  }

  /** Compares two results of {@link #getValue}. */
  public static boolean areEqual(long first, long second, boolean includesHeaders) {
    return includesHeaders ? first == second : first >>> Integer.SIZE == second >>> Integer.SIZE;
  }
}
