package io.towline.bench.fleet;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** Records when one broker first shows each value of the config probes, until it is closed. */
interface Poller extends Closeable {
  /** A poll in which the config of one probe sender had another value than in the previous poll. */
  record Observation(int senderIndex, long value, long epochMicros) {}

  /** Returns all observations so far, in order, with times of the caller's clock. */
  List<Observation> readObservations() throws IOException;
}
