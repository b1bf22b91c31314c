package io.towline.storage.recovery;

import java.io.IOException;

/** Ends an attempt to repair a log from one {@link RemoteCopy}. The local disk has not failed. */
final class UnusableCopyException extends IOException {
  UnusableCopyException(String message) {
    super(message);
  }
}
