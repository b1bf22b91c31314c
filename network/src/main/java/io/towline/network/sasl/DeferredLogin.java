package io.towline.network.sasl;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.config.ConfigException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A login whose provider has failed. It is created again in the background until that succeeds. */
public final class DeferredLogin implements SaslMechanism.Login {
  private final Supplier<SaslMechanism.Login> factory;
  private final int retryIntervalMs;
  private volatile SaslMechanism.@Nullable Login delegate;
  private volatile String latestFailure;

  @GuardedBy("this")
  private boolean isClosed;

  /** {@code factory} may block, and throws {@link ConfigException}. */
  public DeferredLogin(
      Supplier<SaslMechanism.Login> factory, ConfigException failure, int retryIntervalMs) {
    this.factory = factory;
    this.retryIntervalMs = retryIntervalMs;
    latestFailure = String.valueOf(failure.getMessage());
    scheduleAttempt();
  }

  @Override
  public SaslClientExchange startExchange(String host) {
    return getDelegate().startExchange(host);
  }

  @Override
  public <T> CompletableFuture<T> runStep(Supplier<T> step) {
    return getDelegate().runStep(step);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (delegate != null) {
      delegate.close();
    }
  }

  private SaslMechanism.Login getDelegate() {
    SaslMechanism.Login login = delegate;
    if (login == null) {
      throw new SaslFailure(latestFailure);
    }
    return login;
  }

  private synchronized void scheduleAttempt() {
    if (!isClosed) {
      CompletableFuture.delayedExecutor(retryIntervalMs, MILLISECONDS, Thread::startVirtualThread)
          .execute(this::createDelegate);
    }
  }

  private void createDelegate() {
    SaslMechanism.Login login;
    try {
      login = factory.get();
    } catch (ConfigException e) {
      latestFailure = String.valueOf(e.getMessage());
      scheduleAttempt();
      return;
    }
    synchronized (this) {
      delegate = login;
      if (isClosed) {
        login.close();
      }
    }
  }
}
