package io.towline.network.transport.channel;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CoalescingBufferQueue;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.Future;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/**
 * Encrypts the bytes of a flush in large chunks, each once the socket has accepted the previous.
 * The {@link SslHandler} would allocate two or three buffers and queue one write for each 16 KiB
 * record, which costs as much as the cipher. It still decrypts, and encrypts whatever is flushed
 * during a handshake. See journal/decisions/delivery/burst-fan-out-cost.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each write reports through its promise.
final class TlsEncryptor extends ChannelOutboundHandlerAdapter {
  /** Above the largest packet size of the JDK's engine. */
  private static final int RECORD_BUFFER_BYTES = 34 << 10;

  /** A record of this size grows by less than {@link #RECORD_OVERHEAD_BYTES}. */
  private static final int RECORD_BYTES = 16_000;

  private static final int RECORD_OVERHEAD_BYTES = 96;

  /** A chunk stays in the processor's cache, and the socket usually accepts it at once. */
  private static final int CHUNK_BYTES = 15 * RECORD_BYTES;

  /** The JDK's ciphers work in place only on a heap buffer. */
  private static final FastThreadLocal<ByteBuffer> RECORD_BUFFER =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuffer initialValue() {
          return ByteBuffer.allocate(RECORD_BUFFER_BYTES);
        }
      };

  private final SSLEngine engine;

  /** A write to this context bypasses the {@link SslHandler}. */
  private final ChannelHandlerContext tlsContext;

  private final CoalescingBufferQueue unflushed;

  /** Until this succeeds, the {@link SslHandler} may hold bytes that must be sent first. */
  private Future<?> delegatedWrite;

  private boolean isChunkPending;

  /** Creates the handler that must follow the {@link SslHandler} of {@code tlsContext}. */
  TlsEncryptor(ChannelHandlerContext tlsContext) {
    var tlsHandler = (SslHandler) tlsContext.handler();
    this.tlsContext = tlsContext;
    engine = tlsHandler.engine();
    unflushed = new CoalescingBufferQueue(tlsContext.channel(), 4, true);
    delegatedWrite = tlsHandler.handshakeFuture();
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    unflushed.add((ByteBuf) message, promise);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (unflushed.isEmpty() || isChunkPending) {
      context.flush();
      return;
    }
    ChannelPromise promise = context.voidPromise().unvoid();
    ByteBuf plaintext = unflushed.remove(Math.min(unflushed.readableBytes(), CHUNK_BYTES), promise);
    if (!unflushed.isEmpty()) {
      isChunkPending = true;
      // A new task lets the loop's other connections run between chunks.
      promise.addListener(_ -> context.executor().execute(() -> flushNextChunk(context)));
    }
    if (!delegatedWrite.isSuccess()
        || engine.getHandshakeStatus() != SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING) {
      delegatedWrite = promise;
      context.writeAndFlush(plaintext, promise);
      return;
    }
    int sizeBytes = plaintext.readableBytes();
    ByteBuf ciphertext =
        context
            .alloc()
            .directBuffer(
                sizeBytes + Math.ceilDiv(sizeBytes, RECORD_BYTES) * RECORD_OVERHEAD_BYTES);
    try {
      encryptRecords(plaintext, ciphertext);
    } catch (SSLException e) {
      ciphertext.release();
      promise.setFailure(e);
      context.close();
      return;
    } finally {
      plaintext.release();
    }
    tlsContext.writeAndFlush(ciphertext, promise);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    unflushed.releaseAndFailAll(new ClosedChannelException());
  }

  private void flushNextChunk(ChannelHandlerContext context) {
    isChunkPending = false;
    flush(context);
  }

  private void encryptRecords(ByteBuf plaintext, ByteBuf ciphertext) throws SSLException {
    ByteBuffer[] sources = plaintext.nioBuffers();
    ByteBuffer record = RECORD_BUFFER.get();
    for (int remainingBytes = plaintext.readableBytes(); remainingBytes > 0; ) {
      // A key update produces a record and consumes nothing.
      SSLEngineResult result = engine.wrap(sources, record.clear());
      if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0) {
        throw new SSLException("Cannot encrypt a record: " + result);
      }
      remainingBytes -= result.bytesConsumed();
      ciphertext.writeBytes(record.array(), record.arrayOffset(), result.bytesProduced());
    }
  }
}
