package io.towline.controller.operation;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.towline.metadata.ClientQuota;
import io.towline.network.Caller;
import io.towline.node.plugin.NodePlugins;
import io.towline.node.plugin.Policies;
import io.towline.node.plugin.QuotaCallback;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What operators' plug-ins have decided about one request. The controller thread cannot wait for
 * them, so a handler that needs a further answer discards its records. The request then runs again
 * after {@link #fetchMissing}. One thread at a time uses an instance.
 */
public final class PluginAnswers {
  public static final PluginAnswers NONE = new PluginAnswers(NodePlugins.NONE);

  private static final String MUTATION_QUOTA_KEY = "controller_mutation_rate";

  /** Concurrent changes can keep giving a request new changes to validate. */
  private static final int MAX_FETCH_COUNT = 8;

  private final @Nullable Policies policies;
  private final @Nullable QuotaCallback quotaCallback;
  private final Map<Policies.Change, Optional<ApiException>> refusals = new ConcurrentHashMap<>();
  private final Set<Policies.Change> missingChanges = new LinkedHashSet<>();
  private @Nullable Map<String, ClientQuota> quotas;
  private boolean needsQuotas;
  private int fetchCount;

  private PluginAnswers(NodePlugins plugins) {
    policies = plugins.findPolicies();
    quotaCallback = plugins.findQuotaCallback();
  }

  public static PluginAnswers create(NodePlugins plugins) {
    return plugins.equals(NodePlugins.NONE) ? NONE : new PluginAnswers(plugins);
  }

  /**
   * Throws the policy's refusal of {@code change}, if it is known. {@code change} is built only if
   * a policy applies.
   */
  public <T extends Policies.Change> void checkPolicy(Class<T> type, Supplier<T> change) {
    if (policies != null && policies.appliesTo(type)) {
      T value = change.get();
      Optional<ApiException> refusal = refusals.get(value);
      if (refusal == null) {
        missingChanges.add(value);
      } else if (refusal.isPresent()) {
        throw refusal.get();
      }
    }
  }

  /**
   * Returns the caller's {@code controller_mutation_rate}, which is {@code storedQuota} unless a
   * plug-in decides. It ends this run of the handler if that answer is missing.
   */
  public @Nullable ClientQuota findMutationQuota(@Nullable ClientQuota storedQuota) {
    if (quotaCallback == null) {
      return storedQuota;
    }
    if (quotas == null) {
      needsQuotas = true;
      throw new ApiException(ErrorCode.REQUEST_TIMED_OUT);
    }
    return quotas.get(MUTATION_QUOTA_KEY);
  }

  /** Whether this run of the handler must have no effect, and its response must not be sent. */
  public boolean isIncomplete() {
    return needsQuotas || !missingChanges.isEmpty();
  }

  /** Asks the plug-ins. The result fails if the request cannot run again. */
  public CompletableFuture<?> fetchMissing(Caller caller, @Nullable String clientId) {
    if (++fetchCount > MAX_FETCH_COUNT) {
      return CompletableFuture.failedFuture(
          new TimeoutException("concurrent changes have outdated each validation"));
    }
    var calls = new ArrayList<CompletableFuture<?>>();
    for (Policies.Change change : missingChanges) {
      calls.add(
          requireNonNull(policies)
              .findRefusal(change)
              .thenAccept(refusal -> refusals.put(change, refusal)));
    }
    if (needsQuotas) {
      calls.add(
          requireNonNull(quotaCallback)
              .findQuotas(caller, requireNonNullElse(clientId, ""), List.of(MUTATION_QUOTA_KEY))
              .thenAccept(found -> quotas = found));
    }
    missingChanges.clear();
    needsQuotas = false;
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
  }
}
