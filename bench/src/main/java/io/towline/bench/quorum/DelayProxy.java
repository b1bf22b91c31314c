package io.towline.bench.quorum;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/** Forwards TCP connections to a voter, and delays the bytes by a fixed time in each direction. */
final class DelayProxy {
  /** An empty chunk ends the stream. */
  private record Chunk(long dueNanos, byte[] bytes) {}

  private static final int CHUNK_BYTES = 1 << 18;
  private static final int MAX_QUEUED_CHUNKS = 256;

  private DelayProxy() {}

  /** Listens on {@code address} until the JVM exits. */
  static void startProxy(InetSocketAddress address, InetSocketAddress target, long delayNanos)
      throws IOException {
    var listener = new ServerSocket(address.getPort(), 0, address.getAddress());
    Thread.ofPlatform()
        .name("proxy")
        .daemon()
        .start(() -> {
          while (true) {
            try {
              connectTarget(listener.accept(), target, delayNanos);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        });
  }

  private static void connectTarget(Socket client, InetSocketAddress target, long delayNanos)
      throws IOException {
    try {
      var server = new Socket(target.getAddress(), target.getPort());
      forwardStream(client, server, delayNanos);
      forwardStream(server, client, delayNanos);
    } catch (IOException _) {
      // The voter is down.
      client.close();
    }
  }

  private static void forwardStream(Socket source, Socket destination, long delayNanos) {
    BlockingQueue<Chunk> chunks = new ArrayBlockingQueue<>(MAX_QUEUED_CHUNKS);
    Thread.ofPlatform()
        .name("proxy-reader")
        .daemon()
        .start(() -> {
          var buffer = new byte[CHUNK_BYTES];
          try {
            for (int count = 1; count > 0; ) {
              count = readChunk(source, buffer);
              chunks.put(new Chunk(System.nanoTime() + delayNanos, Arrays.copyOf(buffer, count)));
            }
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          }
        });
    Thread.ofPlatform()
        .name("proxy-writer")
        .daemon()
        .start(() -> {
          try (source;
              destination) {
            destination.setTcpNoDelay(true);
            for (Chunk chunk = chunks.take(); chunk.bytes().length > 0; chunk = chunks.take()) {
              Simulation.sleepUntil(chunk.dueNanos());
              destination.getOutputStream().write(chunk.bytes());
            }
          } catch (IOException | InterruptedException _) {
            // Both sockets are closed, which is how the two peers learn of the failure.
          }
        });
  }

  /** Returns 0 once the connection has ended or failed. */
  private static int readChunk(Socket source, byte[] buffer) {
    try {
      return Math.max(0, source.getInputStream().read(buffer));
    } catch (IOException _) {
      return 0;
    }
  }
}
