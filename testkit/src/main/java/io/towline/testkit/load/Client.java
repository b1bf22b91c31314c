package io.towline.testkit.load;

import java.util.concurrent.ThreadLocalRandom;

/** A client that {@link Recorder} drives from one thread. */
interface Client {
  /** Sends a few requests and records them. An exception is recorded as a failure. */
  void runStep() throws Exception;

  /** Records the outcome of what is still in flight, and closes the connections. */
  void close();

  /** Returns a number below {@code bound}; small ones are far more frequent than large ones. */
  static int drawSkewed(int bound) {
    return (int) (bound * Math.pow(ThreadLocalRandom.current().nextDouble(), 3));
  }
}
