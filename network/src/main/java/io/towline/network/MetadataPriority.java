package io.towline.network;

/**
 * The priority of the threads that receive, relay and replay the metadata log, and that send
 * heartbeats and forwarded changes. They have little work, and the whole cluster waits for them.
 * The launcher maps it to a nice value, which takes effect if the process may raise priorities.
 */
public final class MetadataPriority {
  private static final int JAVA_PRIORITY = 7;

  private MetadataPriority() {}

  /** Applies the priority to the calling thread, and so to the threads that it creates. */
  @SuppressWarnings("ThreadPriorityCheck") // It affects only latency.
  public static void applyToCurrentThread() {
    Thread.currentThread().setPriority(JAVA_PRIORITY);
  }
}
