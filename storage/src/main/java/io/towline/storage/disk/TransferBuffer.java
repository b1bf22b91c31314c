package io.towline.storage.disk;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * A block-aligned native buffer that one file transfer borrows. A process keeps as many as it has
 * had concurrent transfers, so a stalled disk delays no other. They do not count toward {@code
 * -XX:MaxDirectMemorySize}, which the traffic shares divide whatever the number of disks.
 */
final class TransferBuffer implements AutoCloseable {
  static final int SIZE_BYTES = 1 << 20;

  private static final Deque<TransferBuffer> FREE_BUFFERS = new ConcurrentLinkedDeque<>();

  private final ByteBuffer bytes =
      Arena.global().allocate(SIZE_BYTES, DirectIo.BLOCK_BYTES).asByteBuffer();

  private TransferBuffer() {}

  static TransferBuffer acquire() {
    TransferBuffer free = FREE_BUFFERS.pollFirst();
    return free == null ? new TransferBuffer() : free;
  }

  /** Returns the cleared buffer, which is valid until {@link #close}. */
  ByteBuffer clear() {
    return bytes.clear();
  }

  @Override
  public void close() {
    FREE_BUFFERS.addFirst(this);
  }
}
