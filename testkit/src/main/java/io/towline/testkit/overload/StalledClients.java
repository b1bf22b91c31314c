package io.towline.testkit.overload;

import io.towline.testkit.Waits;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Connections that send some bytes, and then neither read nor close. */
public final class StalledClients implements AutoCloseable {
  private static final int RECEIVE_BUFFER_BYTES = 4096;

  private final List<Socket> sockets = new ArrayList<>();
  private int answeredCount;

  /**
   * Opens {@code count} connections that each send {@code bytes}.
   *
   * @return completes once each has sent all of them or was closed
   */
  public CompletableFuture<Void> addConnections(InetSocketAddress address, int count, byte[] bytes)
      throws IOException {
    var writes = new CompletableFuture<?>[count];
    for (int index = 0; index < count; index++) {
      var socket = new Socket();
      sockets.add(socket);
      socket.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
      socket.connect(address);
      writes[index] =
          CompletableFuture.runAsync(() -> writeBytes(socket, bytes), Thread::startVirtualThread);
    }
    return CompletableFuture.allOf(writes);
  }

  /** Waits until each new connection is closed or has a response, of which it reads one byte. */
  public void waitUntilAnswered() throws IOException {
    for (; answeredCount < sockets.size(); answeredCount++) {
      Socket socket = sockets.get(answeredCount);
      try {
        socket.setSoTimeout((int) Waits.TIMEOUT.toMillis());
        var _ = socket.getInputStream().read();
      } catch (SocketException _) {
        // A node that closes with unread input resets the connection.
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private static void writeBytes(Socket socket, byte[] bytes) {
    try {
      socket.getOutputStream().write(bytes);
    } catch (IOException _) {
      // A node is expected to close some of these connections.
    }
  }
}
