package io.towline.network;

import io.towline.protocol.FileLease;
import io.towline.protocol.MemoryMeter;
import java.nio.ByteBuffer;

/**
 * The memory of one request, all of which is released when the request is answered. It already
 * covers the frame, the decoded request, and one response element for each request element.
 * Thread-safe.
 */
public interface RequestMemory extends MemoryMeter {
  /** For a request that has no connection, such as a simulated one. */
  RequestMemory UNCOUNTED =
      new RequestMemory() {
        @Override
        public void reserve(long sizeBytes) {}

        @Override
        public void release(long sizeBytes) {}

        @Override
        public void reserveResult(long sizeBytes) {}

        @Override
        public void setConnectionStateBytes(long sizeBytes) {}

        @Override
        public ByteBuffer allocateResponseBuffer(int capacity) {
          return ByteBuffer.allocate(capacity);
        }

        @Override
        public long getLimitBytes() {
          return Long.MAX_VALUE;
        }

        @Override
        public int getResponseAllowanceBytes() {
          return Integer.MAX_VALUE;
        }

        @Override
        public void setCancellation(Runnable cancellation) {}

        @Override
        public void setCloseListener(Runnable listener) {}
      };

  /**
   * Counts {@code sizeBytes} that a handler will allocate, or throws {@link MemoryLimitException}.
   */
  @Override
  void reserve(long sizeBytes);

  void release(long sizeBytes);

  /**
   * Counts a part of the response that will wait for other parts. It also throws {@link
   * MemoryLimitException} while such parts and other requests leave too little for the encoding.
   */
  void reserveResult(long sizeBytes);

  /**
   * Sets the size of what handlers keep on the connection, which counts until that closes, or
   * throws {@link MemoryLimitException}.
   */
  void setConnectionStateBytes(long sizeBytes);

  /**
   * Reserves and returns a buffer for records, which the response sends without a copy. It is valid
   * until the handler answers, which it must do even if the connection has closed. Calls must not
   * be concurrent.
   */
  ByteBuffer allocateResponseBuffer(int capacity);

  /**
   * The same for a batch that exceeds a follower's response size. Such batches have memory of their
   * own, which is refused while other transfers fill it.
   */
  default ByteBuffer allocateLargeBatchBuffer(int capacity) {
    return allocateResponseBuffer(capacity);
  }

  /** Returns whether the connection sends a file's bytes without a copy, which TLS does not. */
  default boolean canSendFiles() {
    return false;
  }

  /**
   * Frees the latest response buffer, since the response has the region of {@code lease} instead.
   * Releases {@code lease} once the response is sent or dropped. It requires {@link #canSendFiles}.
   */
  default void replaceLastBuffer(FileLease lease) {
    throw new IllegalStateException("The connection cannot send files");
  }

  /** Returns the memory that all connections of this traffic class may hold together. */
  long getLimitBytes();

  /**
   * Returns the size for a response that may be partial. It falls as the memory fills. Any positive
   * size admits one batch, and 0 admits none.
   */
  int getResponseAllowanceBytes();

  /**
   * Sets what ends the request's wait if its connection closes, which lets the server reclaim this
   * memory by closing it. {@code cancellation} runs on the connection's event loop.
   */
  void setCancellation(Runnable cancellation);

  /** The same for a request whose connection the server must not close to reclaim this memory. */
  void setCloseListener(Runnable listener);
}
