package io.towline.bench.quorum;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;

/** The plaintext byte stream of a non-blocking socket. It sets the socket's interest itself. */
sealed class Transport permits TlsTransport {
  private final SelectionKey key;
  private final SocketChannel socket;

  Transport(SelectionKey key) {
    this.key = key;
    socket = (SocketChannel) key.channel();
  }

  /** Continues to establish the connection, and returns whether that is complete. */
  boolean advanceSetup() throws IOException {
    return socket.finishConnect();
  }

  /** Appends the bytes that have arrived to {@code target}, and returns their count. */
  int read(ByteBuffer target) throws IOException {
    int readBytes = socket.read(target);
    if (readBytes < 0) {
      throw new EOFException();
    }
    return readBytes;
  }

  /** Writes what the socket takes. Call it again with the same buffer when it is writable. */
  void write(ByteBuffer source) throws IOException {
    socket.write(source);
    key.interestOps(source.hasRemaining() ? SelectionKey.OP_WRITE : SelectionKey.OP_READ);
  }

  final void close() throws IOException {
    socket.close();
  }
}
