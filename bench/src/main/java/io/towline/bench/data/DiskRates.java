package io.towline.bench.data;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.towline.storage.disk.DirectIo;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Measures what a disk does without a broker, as the limits of the brokers' rates. */
final class DiskRates {
  private static final int CHUNK_BYTES = 4 << 20;

  private DiskRates() {}

  /** Returns the bytes a second of direct writes to a new {@code file}, with one final sync. */
  static double measureDirectWrite(Path file, long sizeBytes) throws IOException {
    byte[] content = new byte[CHUNK_BYTES];
    new Random().nextBytes(content);
    ByteBuffer chunk = DirectIo.allocateBuffer(CHUNK_BYTES).put(content);
    try (var output = DirectIo.openChannel(Files.createFile(file), WRITE)) {
      long startNanos = System.nanoTime();
      while (output.position() < sizeBytes) {
        output.write(chunk.clear());
      }
      output.force(false);
      return computeRate(output.position(), startNanos);
    } finally {
      Files.deleteIfExists(file);
    }
  }

  /**
   * Returns the bytes a second of a copy of {@code sources} through one loopback connection to a
   * new {@code file}. Another thread syncs that file meanwhile, so the write-back overlaps the
   * copy.
   */
  static double measureSocketCopy(List<Path> sources, Path file)
      throws IOException, InterruptedException, ExecutionException {
    try (var listener =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        var output = FileChannel.open(file, CREATE_NEW, WRITE);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      long startNanos = System.nanoTime();
      Future<?> sender = threads.submit(() -> sendFiles(sources, listener));
      Future<?> receiver = threads.submit(() -> receiveFile(listener, output));
      while (!receiver.isDone()) {
        output.force(false);
      }
      sender.get();
      receiver.get();
      output.force(false);
      return computeRate(output.position(), startNanos);
    } finally {
      Files.deleteIfExists(file);
    }
  }

  /** Syncs {@code files} and removes them from the page cache. It needs GNU dd, but not root. */
  static void evictFiles(List<Path> files) throws IOException, InterruptedException {
    for (Path file : files) {
      try (var channel = FileChannel.open(file)) {
        channel.force(false);
      }
      int exitCode =
          new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0", "status=none")
              .inheritIO()
              .start()
              .waitFor();
      if (exitCode != 0) {
        throw new IOException("dd ended with exitCode=%d for %s".formatted(exitCode, file));
      }
    }
  }

  private static long sendFiles(List<Path> sources, ServerSocketChannel listener)
      throws IOException {
    long sentBytes = 0;
    try (var socket = SocketChannel.open(listener.getLocalAddress())) {
      for (Path source : sources) {
        try (var input = FileChannel.open(source)) {
          for (long position = 0; position < input.size(); ) {
            position += input.transferTo(position, input.size() - position, socket);
          }
          sentBytes += input.size();
        }
      }
    }
    return sentBytes;
  }

  private static long receiveFile(ServerSocketChannel listener, FileChannel output)
      throws IOException {
    ByteBuffer chunk = DirectIo.allocateBuffer(CHUNK_BYTES);
    try (SocketChannel socket = listener.accept()) {
      while (socket.read(chunk.clear()) >= 0) {
        for (chunk.flip(); chunk.hasRemaining(); ) {
          output.write(chunk);
        }
      }
    }
    return output.position();
  }

  private static double computeRate(long byteCount, long startNanos) {
    return byteCount / ((System.nanoTime() - startNanos) / 1e9);
  }
}
