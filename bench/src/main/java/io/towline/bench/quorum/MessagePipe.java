package io.towline.bench.quorum;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Consumer;

/** Carries messages in one direction between the generator and a {@link HostProcess}. */
final class MessagePipe {
  private static final int MAX_QUEUED_MESSAGE_COUNT = 1 << 20;

  private MessagePipe() {}

  /** Returns a thread-safe sender, which throws if its queue is full. */
  static <T extends Serializable> Consumer<T> startWriter(OutputStream output) {
    BlockingQueue<T> queue = new ArrayBlockingQueue<>(MAX_QUEUED_MESSAGE_COUNT);
    Thread.ofPlatform().name("pipe-writer").daemon().start(() -> writeMessages(queue, output));
    return queue::add;
  }

  /** Passes each message to {@code receiver}, and returns once the pipe has closed. */
  static <T> void readMessages(InputStream input, Class<T> type, Consumer<T> receiver) {
    try (var stream = new ObjectInputStream(new BufferedInputStream(input))) {
      while (true) {
        ((List<?>) stream.readObject()).forEach(message -> receiver.accept(type.cast(message)));
      }
    } catch (IOException _) {
      // The other process has ended.
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
  }

  private static <T> void writeMessages(BlockingQueue<T> queue, OutputStream output) {
    try (var stream = new ObjectOutputStream(new BufferedOutputStream(output))) {
      while (true) {
        stream.flush();
        var messages = new ArrayList<>(List.of(queue.take()));
        queue.drainTo(messages);
        stream.writeObject(messages);
        stream.reset();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
