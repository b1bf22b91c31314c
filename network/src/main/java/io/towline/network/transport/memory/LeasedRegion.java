package io.towline.network.transport.memory;

import static io.towline.protocol.FileLease.CHUNK_BYTES;

import io.netty.channel.FileRegion;
import io.netty.util.AbstractReferenceCounted;
import io.netty.util.concurrent.FastThreadLocal;
import io.towline.protocol.FileLease;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;

/**
 * Sends a leased region as the socket drains, and holds no memory meanwhile. It copies each chunk
 * that the lease has verified, whereas {@code sendfile} would send whatever the disk returns. Used
 * only on its channel's event loop.
 */
final class LeasedRegion extends AbstractReferenceCounted implements FileRegion {
  private static final FastThreadLocal<ByteBuffer> CHUNK_BUFFER =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuffer initialValue() {
          return ByteBuffer.allocateDirect(CHUNK_BYTES);
        }
      };

  private final FileLease lease;
  private final Runnable releaseAction;
  private long sentBytes;

  LeasedRegion(FileLease lease, Runnable releaseAction) {
    this.lease = lease;
    this.releaseAction = releaseAction;
  }

  @Override
  public long transferTo(WritableByteChannel target, long position) throws IOException {
    if (!lease.isValid()) {
      throw new IOException("The log was truncated while its records were being sent");
    }
    ByteBuffer chunk = lease.readChunk((int) (position / CHUNK_BYTES), CHUNK_BUFFER.get());
    int writtenBytes = target.write(chunk.position((int) (position % CHUNK_BYTES)));
    sentBytes += writtenBytes;
    return writtenBytes;
  }

  @Override
  public long position() {
    return lease.region().position();
  }

  @Override
  public long count() {
    return lease.region().sizeBytes();
  }

  @Override
  public long transferred() {
    return sentBytes;
  }

  @Deprecated
  @Override
  @SuppressWarnings("InlineMeSuggester") // The interface still requires this spelling.
  public long transfered() {
    return sentBytes;
  }

  @Override
  public FileRegion retain() {
    return retain(1);
  }

  @Override
  public FileRegion retain(int increment) {
    super.retain(increment);
    return this;
  }

  @Override
  public FileRegion touch() {
    return this;
  }

  @Override
  public FileRegion touch(Object hint) {
    return this;
  }

  @Override
  protected void deallocate() {
    releaseAction.run();
  }
}
