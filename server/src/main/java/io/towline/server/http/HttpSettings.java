package io.towline.server.http;

import io.towline.config.Config;
import io.towline.config.Setting;
import io.towline.network.VoterAddresses;
import io.towline.node.security.SecuritySettings;
import java.net.InetSocketAddress;
import java.util.Optional;

/** The keys of the HTTP endpoints. */
public final class HttpSettings {
  public static final Setting<Optional<InetSocketAddress>> LISTENER =
      Setting.defineString(
              "towline.http.listener",
              "127.0.0.1:9640",
              "The HOST:PORT of /metrics, /live, /ready and the status page, which need no authentication. Empty turns them off. If the default port is taken, the node runs without them.")
          .map(text ->
              Optional.of(text)
                  .filter(address -> !address.isEmpty())
                  .map(VoterAddresses::parseAddress));

  /**
   * Off by default with ACLs, which hide topic names. Turn it on if only operators reach the
   * listener. See journal/decisions/platform/broker-metrics.md.
   */
  public static final Setting<Boolean> TOPIC_METRICS =
      Setting.defineBoolean(
          "towline.http.topic.metrics",
          null,
          "Whether /metrics and the status page name topics, partitions, groups and client ids, which anybody who reaches them can read. By default they do unless authorizer.class.name is set.");

  private HttpSettings() {}

  public static boolean showsTopics(Config config) {
    return config
        .find(TOPIC_METRICS)
        .orElse(config.get(SecuritySettings.AUTHORIZER_CLASS).isEmpty());
  }
}
