package io.towline.server.local;

import io.towline.server.exit.CommandException;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A layout in a new directory, whose ports stay reserved until {@link #close}.
 *
 * <p>Where the ephemeral port range includes them, an outgoing connection could otherwise take the
 * port of a node that is not listening yet. Linux gives no connection a port that a socket is bound
 * to, and with {@code SO_REUSEADDR} a node can still listen on it.
 */
public final class TemporaryLayout implements Closeable {
  private static final int MIN_PORT = 12_000;
  private static final int MAX_PORT = 16_000;
  private static final int MAX_ATTEMPTS = 100;

  private final ClusterLayout layout;
  private final List<Socket> reservations = new ArrayList<>();

  TemporaryLayout(ClusterLayout layout) throws IOException {
    this.layout = layout;
    try {
      // The port after the nodes' ports is exclusive, so that no other layout takes this block.
      reservePort(layout.basePort() + layout.getPortCount(), /* allowsListener= */ false);
      for (int index = 0; index < layout.getPortCount(); index++) {
        reservePort(layout.basePort() + index, /* allowsListener= */ true);
      }
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** Creates a layout on a random block of free ports. */
  public static TemporaryLayout create(String directoryPrefix, int controllerCount, int brokerCount)
      throws IOException {
    Path directory = Files.createTempDirectory(directoryPrefix);
    int blockSize =
        new ClusterLayout(directory, controllerCount, brokerCount, MIN_PORT).getPortCount() + 1;
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int blockIndex = ThreadLocalRandom.current().nextInt((MAX_PORT - MIN_PORT) / blockSize);
      try {
        return new TemporaryLayout(
            new ClusterLayout(
                directory, controllerCount, brokerCount, MIN_PORT + blockIndex * blockSize));
      } catch (BindException _) {
        // The next attempt draws another block.
      }
    }
    Files.delete(directory);
    throw new CommandException("Found no free ports from %d to %d".formatted(MIN_PORT, MAX_PORT));
  }

  public ClusterLayout getLayout() {
    return layout;
  }

  /** Releases the ports, and keeps the directory. */
  @Override
  public void close() throws IOException {
    for (Socket socket : reservations) {
      socket.close();
    }
  }

  private void reservePort(int port, boolean allowsListener) throws IOException {
    var socket = new Socket();
    reservations.add(socket);
    socket.setReuseAddress(allowsListener);
    socket.bind(new InetSocketAddress(InetAddress.ofLiteral(ClusterLayout.HOST), port));
  }
}
