package io.towline.bench.fleet;

import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import io.towline.testkit.WireCredentials;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.kafka.common.utils.Utils;

/**
 * The entry point of {@code bench/fleet-poller}. It polls the broker of its machine for as long as
 * a {@link RemotePoller} is connected, and serves one at a time. A request is one byte.
 */
public final class PollerServer {
  static final int READ_CLOCK = 1;
  static final int READ_OBSERVATIONS = 2;
  private static final int POLL_INTERVAL_MS = Integer.getInteger("poll.interval.ms", 2);

  private PollerServer() {}

  public static void main(String[] arguments) throws IOException {
    var broker = new InetSocketAddress(Utils.getHost(arguments[0]), Utils.getPort(arguments[0]));
    int port = broker.getPort() + Integer.parseInt(arguments[1]);
    var credentials =
        WireCredentials.load(Target.loadSecurity(arguments.length > 2 ? arguments[2] : ""));
    try (var listener = new ServerSocket(port, /* backlog= */ 1, broker.getAddress())) {
      while (true) {
        try (Socket socket = listener.accept();
            var poller =
                new DirectPoller(
                    new WireConnection(broker, Waits.TIMEOUT, credentials), POLL_INTERVAL_MS)) {
          serveRequests(socket, poller, ClockOffset::getEpochMicros);
        } catch (IOException e) {
          e.printStackTrace(System.err);
        }
      }
    }
  }

  static void serveRequests(Socket socket, Poller poller, LongSupplier epochMicros)
      throws IOException {
    socket.setTcpNoDelay(true);
    var output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    for (int request; (request = socket.getInputStream().read()) >= 0; ) {
      switch (request) {
        case READ_CLOCK -> output.writeLong(epochMicros.getAsLong());
        case READ_OBSERVATIONS -> {
          List<Poller.Observation> observations = poller.readObservations();
          output.writeInt(observations.size());
          for (Poller.Observation observation : observations) {
            output.writeInt(observation.senderIndex());
            output.writeLong(observation.value());
            output.writeLong(observation.epochMicros());
          }
        }
        default -> throw new IOException("Unknown request type " + request);
      }
      output.flush();
    }
  }
}
