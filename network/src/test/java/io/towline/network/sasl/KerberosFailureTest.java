package io.towline.network.sasl;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.towline.config.plugin.PluginExecutor;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.Date;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import javax.security.auth.Subject;
import javax.security.auth.callback.CallbackHandler;
import javax.security.auth.kerberos.KerberosPrincipal;
import javax.security.auth.kerberos.KerberosTicket;
import javax.security.auth.spi.LoginModule;
import javax.security.sasl.SaslException;
import javax.security.sasl.SaslServer;
import org.ietf.jgss.GSSException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KerberosFailureTest {
  private static final AtomicInteger LOGIN_COUNT = new AtomicInteger();
  private static final CompletableFuture<Boolean> RENEWAL_START = new CompletableFuture<>();
  private static final CompletableFuture<Boolean> KDC_RESPONSE = new CompletableFuture<>();

  /** Issues an expired ticket. The first renewal waits for the KDC, and later ones fail. */
  public static final class SlowLoginModule implements LoginModule {
    @Override
    public void initialize(
        Subject subject, CallbackHandler handler, Map<String, ?> state, Map<String, ?> options) {
      var principal = new KerberosPrincipal("node@EXAMPLE.TEST");
      Date start = Date.from(Instant.EPOCH);
      Date end = Date.from(Instant.ofEpochSecond(LOGIN_COUNT.get() == 0 ? 1 : 1L << 40));
      byte[] bytes = new byte[16];
      subject
          .getPrivateCredentials()
          .add(
              new KerberosTicket(
                  bytes, principal, principal, bytes, 17, null, start, start, end, null, null));
    }

    @Override
    public boolean login() {
      int index = LOGIN_COUNT.getAndIncrement();
      return index == 0 || (RENEWAL_START.complete(true) && KDC_RESPONSE.join());
    }

    @Override
    public boolean commit() {
      return true;
    }

    @Override
    public boolean abort() {
      return true;
    }

    @Override
    public boolean logout() {
      return true;
    }
  }

  // journal/bugs/network/N-696-provider-differences.md
  @Test
  void returnsNoExpiredTicketDuringARenewal() throws Exception {
    var login = new KerberosSubject(SlowLoginModule.class.getName(), Map.of());
    var first = new FutureTask<>(login::getSubject);
    Thread.startVirtualThread(first);
    assertThat(RENEWAL_START).succeedsWithin(120, SECONDS);

    var second = new FutureTask<>(login::getSubject);
    Thread thread = Thread.startVirtualThread(second);
    while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    KDC_RESPONSE.complete(true);

    assertThat(hasCurrentTicket(first.get())).isTrue();
    assertThat(hasCurrentTicket(second.get())).isTrue();
    assertThat(LOGIN_COUNT).hasValue(2);
  }

  // journal/bugs/network/N-696-provider-differences.md
  @ParameterizedTest
  @CsvSource({
    "Client not yet valid - try again later (21), true",
    "Ticket not yet valid (33), true",
    "Request is a replay (34), true",
    "Clock skew too great (37), false",
    "Invalid argument (400) - name (34), false"
  })
  void refusesALoginOnlyForAPermanentError(String reason, boolean isRetriable) {
    var error = new GSSException(GSSException.FAILURE, -1, reason);
    var server =
        (SaslServer)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {SaslServer.class},
                (_, method, _) -> {
                  if (method.getName().equals("getMechanismName")) {
                    return "GSSAPI";
                  }
                  throw new SaslException("GSS initiate failed", error);
                });
    var authenticator =
        new JdkAuthenticator(
            new PluginExecutor("test", 1, 600_000), () -> server, _ -> null, () -> {});

    Throwable failure = catchThrowable(authenticator.startExchange().evaluate(new byte[1])::join);
    authenticator.close();

    assertThat(failure.getCause())
        .isInstanceOf(isRetriable ? RetriableSaslFailure.class : SaslFailure.class)
        .hasMessageContaining(reason);
  }

  private static boolean hasCurrentTicket(Subject subject) {
    return subject.getPrivateCredentials(KerberosTicket.class).stream()
        .anyMatch(KerberosTicket::isCurrent);
  }
}
