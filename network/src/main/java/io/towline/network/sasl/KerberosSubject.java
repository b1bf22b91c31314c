package io.towline.network.sasl;

import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import javax.security.auth.Subject;
import javax.security.auth.kerberos.KerberosTicket;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.AppConfigurationEntry.LoginModuleControlFlag;
import javax.security.auth.login.Configuration;
import javax.security.auth.login.LoginContext;
import javax.security.auth.login.LoginException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A Kerberos login, which is repeated before its ticket expires. Thread-safe; its calls block. */
final class KerberosSubject {
  private static final Logger LOG = LoggerFactory.getLogger(KerberosSubject.class);
  private static final double RENEWAL_FRACTION = 0.8;
  private static final int RETRY_INTERVAL_MS = 1000;

  private final AppConfigurationEntry entry;

  @GuardedBy("this")
  private Subject subject;

  @GuardedBy("this")
  private long renewalTimeMs;

  @GuardedBy("this")
  private long expiryTimeMs;

  /** The latest renewal. It has its own thread, so a slow KDC delays no valid ticket. */
  @GuardedBy("this")
  private CompletableFuture<Subject> renewal;

  KerberosSubject(String loginModule, Map<String, String> options) throws LoginException {
    entry = new AppConfigurationEntry(loginModule, LoginModuleControlFlag.REQUIRED, options);
    subject = logIn(entry);
    setSubject(subject);
    renewal = CompletableFuture.completedFuture(subject);
  }

  /** Returns the subject of the latest login, whose keys do not expire. */
  synchronized Subject getAcceptorSubject() {
    return subject;
  }

  /**
   * Waits for a renewal only if the ticket has expired. While the KDC is unavailable, it returns
   * the previous subject.
   */
  Subject getSubject() throws LoginException {
    CompletableFuture<Subject> result;
    synchronized (this) {
      if (renewal.isDone() && System.currentTimeMillis() >= renewalTimeMs) {
        renewal = CompletableFuture.supplyAsync(this::renewSubject, Thread::startVirtualThread);
      }
      if (System.currentTimeMillis() < expiryTimeMs) {
        return subject;
      }
      result = renewal;
    }
    try {
      return result.get();
    } catch (InterruptedException | ExecutionException e) {
      throw new LoginException("the Kerberos ticket has expired, and its renewal ended with " + e);
    }
  }

  private Subject renewSubject() {
    Subject renewed = null;
    try {
      renewed = logIn(entry);
    } catch (LoginException e) {
      LOG.warn("Cannot renew the Kerberos ticket: {}", e.getMessage());
    }
    synchronized (this) {
      if (renewed != null) {
        setSubject(renewed);
      }
      renewalTimeMs = Math.max(renewalTimeMs, System.currentTimeMillis() + RETRY_INTERVAL_MS);
      return subject;
    }
  }

  private synchronized void setSubject(Subject next) {
    subject = next;
    renewalTimeMs = computeTicketTimeMs(next, RENEWAL_FRACTION);
    expiryTimeMs = computeTicketTimeMs(next, 1);
  }

  private static Subject logIn(AppConfigurationEntry entry) throws LoginException {
    var context =
        new LoginContext(
            "towline",
            null,
            null,
            new Configuration() {
              @Override
              public AppConfigurationEntry[] getAppConfigurationEntry(String name) {
                return new AppConfigurationEntry[] {entry};
              }
            });
    context.login();
    return context.getSubject();
  }

  /** Returns when {@code lifetimeFraction} of the first ticket to reach it has passed. */
  private static long computeTicketTimeMs(Subject subject, double lifetimeFraction) {
    return subject.getPrivateCredentials(KerberosTicket.class).stream()
        .mapToLong(ticket -> {
          long startMs =
              requireNonNullElse(ticket.getStartTime(), ticket.getAuthTime())
                  .toInstant()
                  .toEpochMilli();
          return startMs
              + (long)
                  (lifetimeFraction * (ticket.getEndTime().toInstant().toEpochMilli() - startMs));
        })
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
