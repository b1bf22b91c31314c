package io.towline.bench.quorum;

import io.towline.testkit.SelfSignedKeyStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The properties file, log file and data directory of each node that a run starts. */
record NodeFiles(Workload workload, Path outputDirectory) {
  private static final int PROXY_PORT_OFFSET = 50;

  Path getPath(int id, String suffix) {
    return outputDirectory.resolve("node-" + id + suffix);
  }

  SelfSignedKeyStore getKeyStore() {
    return new SelfSignedKeyStore(outputDirectory);
  }

  /** Simulated brokers share {@code base.port}, each on a loopback address of its own. */
  InetSocketAddress getListenerAddress(int id) {
    if (id >= Simulation.FIRST_BROKER_ID) {
      return new InetSocketAddress(
          InetAddress.ofLiteral("127.1.%d.%d".formatted(id / 256, id % 256)),
          workload.getInt("base.port"));
    }
    return new InetSocketAddress(
        InetAddress.getLoopbackAddress(), workload.getInt("base.port") + id);
  }

  /** Returns where the other nodes reach a voter: its listener, or its {@link DelayProxy}. */
  InetSocketAddress getAdvertisedAddress(int id) {
    return getListenerAddress(
        workload.getInt("voter.round.trip.ms") > 0 ? id + PROXY_PORT_OFFSET : id);
  }

  void writeConfig(int id) throws IOException {
    Files.write(
        getPath(id, ".properties"),
        buildConfig(id).entrySet().stream().map(Object::toString).toList());
  }

  Map<String, String> buildConfig(int id) {
    InetSocketAddress listener = getListenerAddress(id);
    boolean isBroker = id >= Quorum.REAL_BROKER_ID;
    boolean usesTls = workload.getBoolean("tls");
    var config = new TreeMap<String, String>();
    config.put("process.roles", isBroker ? "broker" : "controller");
    config.put("node.id", Integer.toString(id));
    config.put("controller.listener.names", "CONTROLLER");
    config.put(
        "listener.security.protocol.map",
        "CONTROLLER:%1$s,BROKER:%1$s".formatted(usesTls ? "SSL" : "PLAINTEXT"));
    config.put(
        "listeners",
        "%s://%s:%d"
            .formatted(
                isBroker ? "BROKER" : "CONTROLLER",
                listener.getAddress().getHostAddress(),
                listener.getPort()));
    if (isBroker) {
      config.put("inter.broker.listener.name", "BROKER");
    } else {
      config.put(
          "advertised.listeners", "CONTROLLER://127.0.0.1:" + getAdvertisedAddress(id).getPort());
    }
    config.put(
        "controller.quorum.voters",
        IntStream.rangeClosed(1, workload.getInt("voter.count"))
            .mapToObj(voterId -> voterId + "@127.0.0.1:" + getAdvertisedAddress(voterId).getPort())
            .collect(Collectors.joining(",")));
    config.put("log.dirs", getPath(id, "-data").toString());
    if (usesTls) {
      config.putAll(getKeyStore().buildProperties());
    }
    config.putAll(workload.getSection("server.config."));
    config.putAll(workload.getSystemSection(workload.getSystem(id), "set."));
    return config;
  }
}
