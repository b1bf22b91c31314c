package io.towline.protocol.extension;

import java.util.HexFormat;

/** Identifies the JAR files that a process runs, by a checksum that its start script computes. */
public record BuildId(int value) {
  static final int BIT_COUNT = 24;

  /** Its value is 0 in a process without the start script. */
  public static final BuildId CURRENT =
      new BuildId(Long.getLong("towline.build.checksum", 0).intValue() & ((1 << BIT_COUNT) - 1));

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(value, BIT_COUNT / 4);
  }
}
