package io.towline.bench.fleet;

/** The timed part of one phase, in epoch milliseconds. */
record Window(String name, long startMs, long endMs) {
  /** The work that a window times. */
  interface Action {
    void run() throws Exception;
  }

  static Window timeAction(String name, Action action) throws Exception {
    long startMs = System.currentTimeMillis();
    action.run();
    var window = new Window(name, startMs, System.currentTimeMillis());
    System.out.printf("  %s: %d ms from %d%n", name, window.endMs - startMs, startMs);
    return window;
  }

  static Window parseLine(String line) {
    String[] fields = line.split(",", -1);
    return new Window(fields[0], Long.parseLong(fields[1]), Long.parseLong(fields[2]));
  }

  String formatLine() {
    return name + "," + startMs + "," + endMs;
  }

  boolean contains(long epochMs) {
    return startMs <= epochMs && epochMs <= endMs;
  }
}
