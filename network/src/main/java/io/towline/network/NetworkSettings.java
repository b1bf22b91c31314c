package io.towline.network;

import io.towline.config.Config;
import io.towline.config.Setting;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** The keys for listeners, sockets and connection limits. */
public final class NetworkSettings {
  public static final Setting<List<String>> LISTENERS =
      Setting.defineList(
          "listeners",
          "PLAINTEXT://:9092",
          "The addresses to bind, as NAME://host:port. An empty host binds every interface.");
  public static final Setting<List<String>> ADVERTISED_LISTENERS =
      Setting.defineList(
          "advertised.listeners",
          null,
          "The addresses that clients and other nodes connect to. Default: listeners.");
  public static final Setting<List<String>> CONTROLLER_LISTENER_NAMES =
      Setting.defineList(
          "controller.listener.names",
          null,
          "The names of the controllers' listeners. The first is used to connect to a controller.");
  public static final Setting<Map<String, SecurityProtocol>> SECURITY_PROTOCOL_MAP =
      Setting.defineString(
              "listener.security.protocol.map",
              "PLAINTEXT:PLAINTEXT,SSL:SSL,SASL_PLAINTEXT:SASL_PLAINTEXT,SASL_SSL:SASL_SSL",
              "The security protocol of each listener, as NAME:PROTOCOL.")
          .map(Setting::parseList)
          .map(entries ->
              parsePairs(entries, name -> name.toUpperCase(Locale.ROOT), SecurityProtocol::parse));
  public static final Setting<String> INTER_BROKER_LISTENER_NAME =
      Setting.defineString(
          "inter.broker.listener.name",
          null,
          "The listener that brokers use for replication. Default: security.inter.broker.protocol.");
  public static final Setting<String> INTER_BROKER_PROTOCOL =
      Setting.defineString(
          "security.inter.broker.protocol",
          "PLAINTEXT",
          "The name of the replication listener if inter.broker.listener.name is not set.");
  public static final Setting<Integer> EVENT_LOOP_COUNT =
      Setting.defineInt(
          "towline.network.threads",
          null,
          1,
          "The number of event loops that serve clients. As many more process their large requests, and half as many serve replication and heartbeats. Default: half of the processors, from 1 to 8.");
  public static final Setting<Integer> MAX_REQUEST_BYTES =
      Setting.defineInt(
          "socket.request.max.bytes", 100 << 20, 1, "The size of the largest request.");
  public static final Setting<Integer> SEND_BUFFER_BYTES =
      Setting.defineInt(
          "socket.send.buffer.bytes",
          -1,
          Integer.MIN_VALUE,
          "SO_SNDBUF of each socket; -1 lets the kernel tune it.");
  public static final Setting<Integer> RECEIVE_BUFFER_BYTES =
      Setting.defineInt(
          "socket.receive.buffer.bytes",
          -1,
          Integer.MIN_VALUE,
          "SO_RCVBUF of each socket; -1 lets the kernel tune it.");
  public static final Setting<Integer> LISTEN_BACKLOG =
      Setting.defineInt(
          "socket.listen.backlog.size",
          4096,
          1,
          "The number of connections that may wait to be accepted.");
  public static final Setting<Long> CONNECT_TIMEOUT_MS =
      Setting.defineLongDuration(
          "socket.connection.setup.timeout.ms",
          10_000L,
          "The time limit for connecting and authenticating to another node. If set, it also replaces connections.max.idle.ms for an inbound connection until that is authenticated.");
  public static final Setting<Long> MAX_IDLE_MS =
      Setting.defineLong(
          "connections.max.idle.ms",
          600_000L,
          Long.MIN_VALUE,
          "Inbound connections without traffic for this long are closed; -1 keeps them.");
  public static final Setting<Integer> MAX_CONNECTIONS =
      Setting.defineInt(
          "max.connections",
          100_000,
          0,
          "The number of inbound connections beyond which new ones are closed. The inter-broker listener has a separate allowance of the same size.");
  public static final Setting<Integer> MAX_CONNECTIONS_PER_IP =
      Setting.defineInt(
          "max.connections.per.ip",
          Integer.MAX_VALUE,
          0,
          "The number of inbound connections from one address.");
  public static final Setting<Map<String, Integer>> MAX_CONNECTIONS_PER_IP_OVERRIDES =
      Setting.defineString(
              "max.connections.per.ip.overrides",
              "",
              "Exceptions to max.connections.per.ip, as host:count.")
          .map(Setting::parseList)
          .map(entries ->
              parsePairs(
                  entries,
                  host -> host,
                  count -> (int) Setting.parseLong(count, 0, Integer.MAX_VALUE)));
  public static final Setting<Integer> MAX_PIPELINED_REQUESTS =
      Setting.defineInt(
          "towline.network.max.pipelined.requests",
          64,
          1,
          "The number of unanswered requests at which a connection is no longer read.");

  public static final Setting<Long> REQUEST_MEMORY_BYTES =
      Setting.defineLong(
          "towline.network.request.memory.bytes",
          null,
          1,
          "The memory that the requests and responses of all clients may hold together. When it is full, the connections that have held the most for the longest time are closed. Default: a quarter of the heap, or of the direct memory if that is less.");

  private NetworkSettings() {}

  /** Throws {@code ConfigException} if the limits of {@code config} admit no address. */
  public static void requireAdmittedAddress(Config config) {
    if (config.get(MAX_CONNECTIONS_PER_IP) == 0
        && config.get(MAX_CONNECTIONS_PER_IP_OVERRIDES).values().stream()
            .allMatch(count -> count == 0)) {
      throw config.createError(
          MAX_CONNECTIONS_PER_IP,
          "no address could connect. 0 needs a positive count in "
              + MAX_CONNECTIONS_PER_IP_OVERRIDES.name());
    }
  }

  private static <V> Map<String, V> parsePairs(
      List<String> entries, UnaryOperator<String> keyParser, Function<String, V> valueParser) {
    var pairs = new HashMap<String, V>();
    for (String entry : entries) {
      int separator = entry.lastIndexOf(':');
      if (separator < 1) {
        throw new IllegalArgumentException("expected a colon in " + entry);
      }
      pairs.put(
          keyParser.apply(entry.substring(0, separator).strip()),
          valueParser.apply(entry.substring(separator + 1).strip()));
    }
    return pairs;
  }
}
