package io.towline.network.sasl;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.towline.config.plugin.PluginExecutor;
import io.towline.protocol.EmptyArrays;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import javax.security.auth.Subject;
import javax.security.auth.login.LoginException;
import javax.security.sasl.SaslClient;
import javax.security.sasl.SaslException;
import org.jspecify.annotations.Nullable;

/** Logs in with a {@link SaslClient}, whose calls may block and run on {@code executor}. */
public record JdkLogin(PluginExecutor executor, Credentials credentials, Runnable closeTask)
    implements SaslMechanism.Login {
  public static final int THREAD_COUNT = 8;

  /** What a login has obtained. */
  public interface Credentials {
    Subject getSubject() throws LoginException;

    SaslClient createClient(String host) throws SaslException;
  }

  @Override
  public SaslClientExchange startExchange(String host) {
    return new SaslClientExchange() {
      private @Nullable SaslClient client;

      @Override
      public byte[] createFirstToken() {
        return callAsSubject(() -> {
          client =
              requireNonNull(credentials.createClient(host), "no SASL provider has the mechanism");
          return client.hasInitialResponse()
              ? client.evaluateChallenge(EmptyArrays.BYTES)
              : EmptyArrays.BYTES;
        });
      }

      @Override
      public Optional<byte[]> evaluate(byte[] challenge) {
        SaslClient current = requireNonNull(client);
        return current.isComplete()
            ? Optional.empty()
            : callAsSubject(() -> {
              byte[] token = current.evaluateChallenge(challenge);
              return token == null && current.isComplete()
                  ? Optional.empty()
                  : Optional.of(requireNonNullElse(token, EmptyArrays.BYTES));
            });
      }
    };
  }

  @Override
  public <T> CompletableFuture<T> runStep(Supplier<T> step) {
    return executor.submit(step::get);
  }

  @Override
  public void close() {
    executor.closeAfter(closeTask::run);
  }

  private <T> T callAsSubject(Callable<T> call) {
    try {
      return Subject.callAs(credentials.getSubject(), call);
    } catch (LoginException | CompletionException e) {
      throw new SaslFailure(PluginExecutor.describeFailure(e));
    }
  }
}
