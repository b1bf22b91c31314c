package io.towline.storage.log;

import java.io.IOException;

/** Stored bytes are not what was written. */
public final class CorruptLogException extends IOException {
  CorruptLogException(String message) {
    super(message);
  }
}
