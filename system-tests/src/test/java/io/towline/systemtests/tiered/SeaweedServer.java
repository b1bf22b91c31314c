package io.towline.systemtests.tiered;

import io.towline.systemtests.Prerequisites;
import io.towline.systemtests.group.ClientProgram;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.PortBlock;
import io.towline.testkit.TieredClusters;
import io.towline.testkit.Waits;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A SeaweedFS process on loopback, without telemetry, whose S3 API has one bucket and one user. */
final class SeaweedServer implements AutoCloseable {
  private static final Path PROGRAM = ClientProgram.INSTALL_DIRECTORY.resolve("seaweedfs/bin/weed");
  private static final String BUCKET = "segments";
  private static final String ACCESS_KEY = "test-user";
  private static final String SECRET_KEY = "test-secret";
  private static final List<String> PORT_FLAGS =
      List.of(
          "s3.port",
          "filer.port",
          "master.port",
          "volume.port",
          "s3.port.grpc",
          "filer.port.grpc",
          "master.port.grpc",
          "volume.port.grpc");

  private final PortBlock ports;
  private final ChildProcess process;
  private final HttpClient filer = HttpClient.newHttpClient();

  /** Skips the test if SeaweedFS is absent, except in CI, where that is a failure. */
  SeaweedServer(Path parent) throws IOException {
    Prerequisites.requireInstalled(
        Files.isExecutable(PROGRAM),
        "SeaweedFS is not installed. See scripts/install-test-clients.");
    Path directory = Files.createDirectories(parent.resolve("seaweed"));
    Path identities =
        Files.writeString(
            directory.resolve("s3.json"),
            """
            {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
              "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
            """
                .formatted(ACCESS_KEY, SECRET_KEY));
    ports = PortBlock.reserve();
    var command =
        new ProcessBuilder(
            PROGRAM.toString(),
            "server",
            "-dir=" + directory,
            "-ip=" + PortBlock.HOST,
            "-ip.bind=" + PortBlock.HOST,
            "-master.telemetry=false",
            "-master.volumeSizeLimitMB=64",
            "-volume.max=32",
            "-volume.minFreeSpace=0",
            "-s3",
            "-s3.config=" + identities,
            "-s3.port.iceberg=0");
    PORT_FLAGS.forEach(flag ->
        command.command().add("-%s=%d".formatted(flag, ports.getPort(PORT_FLAGS.indexOf(flag)))));
    process =
        ChildProcess.start(command.directory(directory.toFile()), directory.resolve("weed.log"));
  }

  /** Gives the SDK its endpoint and credentials, so that it looks up neither. */
  void configureCluster(ClusterBuilder builder) throws IOException {
    TieredClusters.useStore(builder, "io.towline.plugins.store.S3Store", 1)
        .setProperty("remote.log.storage.manager.class.path", "")
        .setProperty(
            "rsm.config.endpoint", "http://%s:%d".formatted(PortBlock.HOST, ports.getPort(0)))
        .setProperty("rsm.config.region", "us-east-1")
        .setProperty("rsm.config.bucket", BUCKET)
        .setProperty("rsm.config.key.prefix", "cluster/")
        .setProperty("rsm.config.access.key.id", ACCESS_KEY)
        .setProperty("rsm.config.secret.access.key", SECRET_KEY);
  }

  void createBucket() {
    Waits.waitUntil(
        "the bucket",
        () -> {
          process.requireAlive();
          return sendToFiler("POST", "").statusCode() < 300;
        });
  }

  /** Returns the filer's listing of the objects under {@code prefix}, as JSON. */
  String listObjects(String prefix) throws IOException, InterruptedException {
    return sendToFiler("GET", "cluster/" + prefix).body();
  }

  void sendSignal(String name) {
    process.sendSignal(name);
  }

  @Override
  public void close() throws IOException {
    try (ports;
        filer) {
      process.close();
    }
  }

  private HttpResponse<String> sendToFiler(String method, String path)
      throws IOException, InterruptedException {
    URI uri =
        URI.create(
            "http://%s:%d/buckets/%s/%s".formatted(PortBlock.HOST, ports.getPort(1), BUCKET, path));
    return filer.send(
        HttpRequest.newBuilder(uri)
            .header("Accept", "application/json")
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
