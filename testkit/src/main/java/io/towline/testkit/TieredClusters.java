package io.towline.testkit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Configures tiered storage for brokers of both kinds. Stock loads Towline's stores as plug-ins.
 */
public final class TieredClusters {
  /** The configs of a topic whose segments leave the brokers within a second of their upload. */
  public static final Map<String, String> TOPIC_CONFIGS =
      Map.of("remote.storage.enable", "true", "local.retention.ms", "500");

  private TieredClusters() {}

  /** Returns the new directory of a DirectoryStore under {@code parent}. */
  public static Path useDirectoryStore(ClusterBuilder builder, Path parent, int replicationFactor)
      throws IOException {
    Path store = Files.createDirectories(parent.resolve("store"));
    useStore(builder, "io.towline.plugins.store.DirectoryStore", replicationFactor)
        .setProperty("rsm.config.directory", store.toString());
    return store;
  }

  public static Path findPluginJar() throws IOException {
    try (Stream<Path> jars =
        Files.list(Distribution.getOutputDirectory("server").resolve("dist/lib/plugin-runtime"))) {
      return jars.filter(jar -> jar.getFileName().toString().startsWith("towline-plugins"))
          .findFirst()
          .orElseThrow();
    }
  }

  /** {@code replicationFactor} is that of the metadata topic. */
  public static ClusterBuilder useStore(
      ClusterBuilder builder, String className, int replicationFactor) throws IOException {
    return builder
        .setProperty("remote.log.storage.manager.class.path", findPluginJar().toString())
        .setProperty("unstable.api.versions.enable", "true")
        .setProperty("remote.log.storage.system.enable", "true")
        .setProperty("remote.log.storage.manager.class.name", className)
        .setProperty("remote.log.metadata.manager.listener.name", "BROKER")
        .setProperty("rlmm.config.remote.log.metadata.topic.num.partitions", "5")
        .setProperty(
            "rlmm.config.remote.log.metadata.topic.replication.factor",
            Integer.toString(replicationFactor))
        .setProperty(
            "rlmm.config.remote.log.metadata.topic.min.isr", replicationFactor < 3 ? "1" : "2")
        .setProperty("remote.log.manager.task.interval.ms", "300")
        .setProperty("log.retention.check.interval.ms", "300")
        .setProperty("log.initial.task.delay.ms", "0");
  }
}
