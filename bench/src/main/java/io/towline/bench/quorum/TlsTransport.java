package io.towline.bench.quorum;

import static java.util.Objects.requireNonNull;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.towline.testkit.SelfSignedKeyStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;

/**
 * A TLS client that decrypts many records per system call, directly into the caller's buffer. One
 * thread decrypts for dozens of brokers, so a client that reads single records limits a burst.
 */
final class TlsTransport extends Transport {
  /** The free bytes that a read's target needs beyond the plaintext. */
  static final int OVERHEAD_BYTES = 1 << 10;

  private static final int READ_BYTES = 256 << 10;
  private static final ThreadLocal<ByteBuffer> CIPHERTEXT =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(READ_BYTES));

  private final SSLEngine engine;
  private final ByteBuffer incompleteRecord;
  private final ByteBuffer unsentRecord;
  private boolean hasBegunHandshake;

  TlsTransport(SelectionKey key, SSLEngine engine) {
    super(key);
    this.engine = engine;
    int recordBytes = engine.getSession().getPacketBufferSize() + OVERHEAD_BYTES;
    incompleteRecord = ByteBuffer.allocate(recordBytes);
    unsentRecord = ByteBuffer.allocateDirect(recordBytes).flip();
  }

  /** Returns a client context that trusts {@code keyStore}. */
  static SslContext createContext(SelfSignedKeyStore keyStore) throws IOException {
    try {
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(keyStore.loadFile());
      // BoringSSL decrypts several times faster than the JDK's provider.
      return SslContextBuilder.forClient()
          .sslProvider(SslProvider.OPENSSL)
          .endpointIdentificationAlgorithm(null)
          .trustManager(trust)
          .build();
    } catch (GeneralSecurityException e) {
      throw new IOException("Cannot load " + keyStore, e);
    }
  }

  @Override
  boolean advanceSetup() throws IOException {
    if (!super.advanceSetup()) {
      return false;
    }
    if (!hasBegunHandshake) {
      hasBegunHandshake = true;
      engine.beginHandshake();
    }
    read(ByteBuffer.allocate(incompleteRecord.capacity()));
    write(ByteBuffer.allocate(0));
    return engine.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING;
  }

  @Override
  int read(ByteBuffer target) throws IOException {
    ByteBuffer ciphertext = CIPHERTEXT.get().clear().put(incompleteRecord.flip());
    incompleteRecord.clear();
    super.read(ciphertext);
    ciphertext.flip();
    int startPosition = target.position();
    boolean canContinue = true;
    while (canContinue) {
      canContinue = finishStep(engine.unwrap(ciphertext, target));
    }
    incompleteRecord.put(ciphertext);
    return target.position() - startPosition;
  }

  @Override
  void write(ByteBuffer source) throws IOException {
    if (unsentRecord.hasRemaining()) {
      super.write(unsentRecord);
    }
    while (!unsentRecord.hasRemaining()
        && (source.hasRemaining()
            || engine.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.NEED_WRAP)) {
      finishStep(engine.wrap(source, unsentRecord.clear()));
      super.write(unsentRecord.flip());
    }
  }

  /** Runs the engine's delegated tasks, and returns whether a further step can make progress. */
  private boolean finishStep(SSLEngineResult result) throws SSLException {
    if (result.getStatus() == SSLEngineResult.Status.CLOSED
        || result.getStatus() == SSLEngineResult.Status.BUFFER_OVERFLOW) {
      throw new SSLException("The TLS engine returned " + result);
    }
    if (result.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.NEED_TASK) {
      requireNonNull(engine.getDelegatedTask()).run();
      return true;
    }
    return result.bytesConsumed() > 0;
  }
}
