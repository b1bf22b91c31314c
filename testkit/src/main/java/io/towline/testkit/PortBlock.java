package io.towline.testkit;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive free loopback ports. The block's first port stays bound, which reserves the block
 * against other test processes. Blocks lie below Linux's ephemeral range, so that no outgoing
 * connection takes the port of a stopped node.
 */
public final class PortBlock implements AutoCloseable {
  public static final String HOST = "127.0.0.1";

  /** The number of usable ports in a block. */
  public static final int SIZE = 31;

  private static final int MIN_PORT = 30_016;
  private static final int PORT_LIMIT = 32_768;

  private final ServerSocket reservation;

  private PortBlock(ServerSocket reservation) {
    this.reservation = reservation;
  }

  public static PortBlock reserve() throws IOException {
    for (int basePort = MIN_PORT; basePort + SIZE < PORT_LIMIT; basePort += SIZE + 1) {
      ServerSocket reservation = bindPort(basePort);
      if (reservation != null) {
        var block = new PortBlock(reservation);
        if (block.isUnused()) {
          return block;
        }
        block.close();
      }
    }
    throw new IOException(
        "No %d consecutive free ports from %d to %d".formatted(SIZE, MIN_PORT, PORT_LIMIT));
  }

  public int getPort(int index) {
    return reservation.getLocalPort() + 1 + Objects.checkIndex(index, SIZE);
  }

  /** Whether no process listens on any usable port of the block. */
  public boolean isUnused() throws IOException {
    for (int index = 0; index < SIZE; index++) {
      try (ServerSocket socket = bindPort(getPort(index))) {
        if (socket == null) {
          return false;
        }
      }
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    reservation.close();
  }

  private static @Nullable ServerSocket bindPort(int port) throws IOException {
    try {
      return new ServerSocket(port, 1, InetAddress.ofLiteral(HOST));
    } catch (BindException _) {
      return null;
    }
  }
}
