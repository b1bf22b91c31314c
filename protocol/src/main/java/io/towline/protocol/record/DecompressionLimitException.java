package io.towline.protocol.record;

import io.towline.protocol.MalformedInputException;

/** Compressed records that expand beyond the caller's limit. */
public final class DecompressionLimitException extends MalformedInputException {
  DecompressionLimitException(int maxBytes) {
    super("Decompressed records exceed the limit of " + maxBytes + " bytes");
  }
}
