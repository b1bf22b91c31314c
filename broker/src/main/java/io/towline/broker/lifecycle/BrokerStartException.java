package io.towline.broker.lifecycle;

import java.io.IOException;

/** The broker cannot join the cluster. The message says why, and is shown without a stack trace. */
public final class BrokerStartException extends IOException {
  public BrokerStartException(String message) {
    super(message);
  }
}
