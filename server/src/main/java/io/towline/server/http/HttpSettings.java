package io.towline.server.http;

import io.towline.config.Setting;
import io.towline.raft.QuorumSettings;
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
                  .map(QuorumSettings::parseAddress));

  private HttpSettings() {}
}
