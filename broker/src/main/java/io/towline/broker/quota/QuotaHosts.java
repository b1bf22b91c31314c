package io.towline.broker.quota;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.metadata.QuotaEntity;
import io.towline.protocol.metadata.QuotaEntityPart;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Resolves the names of {@code ip} quota entities after each change of the quotas. Thread-safe. */
final class QuotaHosts {
  private static final Logger LOG = LoggerFactory.getLogger(QuotaHosts.class);

  private final Executor blockingExecutor;

  @GuardedBy("this")
  private Map<QuotaEntity, ?> latestQuotas = Map.of();

  @GuardedBy("this")
  private Map<InetAddress, String> namesByAddress = Map.of();

  @GuardedBy("this")
  private boolean isResolving;

  QuotaHosts(Executor blockingExecutor) {
    this.blockingExecutor = blockingExecutor;
  }

  /**
   * Starts to resolve the names in {@code quotas}, unless they are resolved or a resolution is
   * running.
   */
  @SuppressWarnings("ReferenceEquality") // Images share the quotas that did not change.
  synchronized void refreshNames(Map<QuotaEntity, ?> quotas) {
    if (quotas != latestQuotas && !isResolving) {
      latestQuotas = quotas;
      isResolving = true;
      blockingExecutor.execute(() -> storeNames(resolveNames(quotas)));
    }
  }

  /** Returns the name that is known to resolve to {@code address}, or else its numeric form. */
  synchronized String getEntityName(InetAddress address) {
    return namesByAddress.getOrDefault(address, address.getHostAddress());
  }

  private synchronized void storeNames(Map<InetAddress, String> names) {
    namesByAddress = names;
    isResolving = false;
  }

  private static Map<InetAddress, String> resolveNames(Map<QuotaEntity, ?> quotas) {
    var names = new HashMap<InetAddress, String>();
    for (QuotaEntity entity : quotas.keySet()) {
      for (QuotaEntityPart part : entity.parts()) {
        String name = part.entityName();
        if (name == null || !part.entityType().equals(QuotaEntity.IP)) {
          continue;
        }
        try {
          for (InetAddress address : InetAddress.getAllByName(name)) {
            names.put(address, name);
          }
        } catch (UnknownHostException e) {
          LOG.warn("Ignoring the quota of ip={}, which does not resolve: {}", name, e.getMessage());
        }
      }
    }
    return names;
  }
}
