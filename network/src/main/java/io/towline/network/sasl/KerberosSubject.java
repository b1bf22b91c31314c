package io.towline.network.sasl;

import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Map;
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

  KerberosSubject(String loginModule, Map<String, String> options) throws LoginException {
    entry = new AppConfigurationEntry(loginModule, LoginModuleControlFlag.REQUIRED, options);
    subject = logIn(entry);
    renewalTimeMs = computeRenewalTimeMs(subject);
  }

  /**
   * While the KDC is unavailable, it returns the previous subject, whose tickets may still be
   * valid.
   */
  Subject getSubject() {
    synchronized (this) {
      if (System.currentTimeMillis() < renewalTimeMs) {
        return subject;
      }
      // Other callers do not wait for this renewal.
      renewalTimeMs = System.currentTimeMillis() + RETRY_INTERVAL_MS;
    }
    Subject renewed = null;
    try {
      renewed = logIn(entry);
    } catch (LoginException e) {
      LOG.warn("Cannot renew the Kerberos ticket: {}", e.getMessage());
    }
    synchronized (this) {
      if (renewed != null) {
        subject = renewed;
        renewalTimeMs = Math.max(renewalTimeMs, computeRenewalTimeMs(renewed));
      }
      return subject;
    }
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

  private static long computeRenewalTimeMs(Subject subject) {
    return subject.getPrivateCredentials(KerberosTicket.class).stream()
        .mapToLong(ticket -> {
          long startMs =
              requireNonNullElse(ticket.getStartTime(), ticket.getAuthTime())
                  .toInstant()
                  .toEpochMilli();
          return startMs
              + (long)
                  (RENEWAL_FRACTION * (ticket.getEndTime().toInstant().toEpochMilli() - startMs));
        })
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
