package io.towline.plugins.node;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.towline.config.Config;
import io.towline.config.plugin.PluginExecutor;
import io.towline.config.plugin.PluginSettings;
import io.towline.metadata.ClientQuota;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.QuotaEntity;
import io.towline.metadata.collection.HashTrie;
import io.towline.network.Caller;
import io.towline.node.follower.MetadataUpdate;
import io.towline.node.plugin.QuotaCallback;
import io.towline.plugins.KafkaTypes;
import io.towline.plugins.LatestValueFeed;
import io.towline.plugins.PluginClasses;
import io.towline.plugins.PluginMonitoring;
import io.towline.protocol.metadata.QuotaEntityPart;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.server.quota.ClientQuotaCallback;
import org.apache.kafka.server.quota.ClientQuotaEntity;
import org.apache.kafka.server.quota.ClientQuotaType;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs an operator's {@link ClientQuotaCallback}, and tells it of each change of the quotas and the
 * cluster.
 */
final class QuotaAdapter implements QuotaCallback, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(QuotaAdapter.class);
  private static final int THREAD_COUNT = 8;
  private static final Map<String, ClientQuotaType> TYPES =
      Map.of(
          "producer_byte_rate",
          ClientQuotaType.PRODUCE,
          "consumer_byte_rate",
          ClientQuotaType.FETCH,
          "request_percentage",
          ClientQuotaType.REQUEST,
          "controller_mutation_rate",
          ClientQuotaType.CONTROLLER_MUTATION);

  /** A description of the cluster costs time in proportion to its partitions. */
  private static final int MIN_CLUSTER_INTERVAL_MS = 1000;

  private final PluginExecutor executor;
  private final ClientQuotaCallback callback;
  private final LatestValueFeed<HashTrie<QuotaEntity, SortedMap<String, Double>>> quotaFeed;
  private final @Nullable LatestValueFeed<MetadataImage> clusterFeed;

  /** The quotas from which {@link #pendingQuotas} was derived. It belongs to the feed. */
  private HashTrie<QuotaEntity, SortedMap<String, Double>> comparedQuotas = HashTrie.createEmpty();

  /** The changes and removals that the plug-in has not taken. It belongs to the feed. */
  private final Set<QuotaKey> pendingQuotas = new LinkedHashSet<>();

  private record QuotaKey(QuotaEntity entity, String name) {}

  private record Entity(List<ConfigEntity> configEntities) implements ClientQuotaEntity {}

  private record EntityPart(String name, ClientQuotaEntity.ConfigEntityType entityType)
      implements ClientQuotaEntity.ConfigEntity {}

  @SuppressWarnings("removal") // Stock 4.4.0 still calls updateClusterMetadata.
  QuotaAdapter(Config config, String clusterId, Metrics metrics) {
    executor = new PluginExecutor("quota", THREAD_COUNT, config);
    callback =
        executor.start(
            config,
            PluginSettings.QUOTA_CALLBACK,
            () ->
                PluginMonitoring.attachMetrics(
                    PluginClasses.createConfigured(
                        config, PluginSettings.QUOTA_CALLBACK, ClientQuotaCallback.class),
                    metrics,
                    PluginSettings.QUOTA_CALLBACK,
                    config));
    quotaFeed = new LatestValueFeed<>("quota-updates", config, 0, (_, next) -> updateQuotas(next));
    clusterFeed =
        readsCluster(callback)
            ? new LatestValueFeed<>(
                "quota-cluster",
                config,
                MIN_CLUSTER_INTERVAL_MS,
                (_, image) ->
                    callback.updateClusterMetadata(
                        ClusterDescription.describeCluster(clusterId, image)))
            : null;
  }

  @Override
  public void handleUpdate(MetadataUpdate update) {
    if (update.isCaughtUp()) {
      quotaFeed.publish(update.image().quotas());
      if (clusterFeed != null) {
        clusterFeed.publish(update.image());
      }
    }
  }

  @Override
  public CompletableFuture<Map<String, ClientQuota>> findQuotas(
      Caller caller, String clientId, List<String> keys) {
    return quotaFeed
        .getDelivery()
        .thenCompose(_ ->
            executor.submit(() -> {
              var quotas = new HashMap<String, ClientQuota>();
              for (String key : keys) {
                ClientQuotaType type = requireNonNull(TYPES.get(key));
                // The result is ignored, since every lookup asks for the limit again.
                var _ = callback.quotaResetRequired(type);
                Map<String, String> tags =
                    callback.quotaMetricTags(type, KafkaTypes.toPrincipal(caller), clientId);
                Double limit = callback.quotaLimit(type, tags);
                if (limit != null && limit < Long.MAX_VALUE) {
                  quotas.put(key, toQuota(tags, limit));
                }
              }
              return quotas;
            }));
  }

  @Override
  public void close() {
    quotaFeed.close();
    if (clusterFeed != null) {
      clusterFeed.close();
    }
    executor.closeAfter(callback::close);
  }

  /** Clients with equal tags share a quota. */
  private static ClientQuota toQuota(Map<String, String> tags, double limit) {
    var otherTags = new TreeMap<>(tags);
    String clientId = requireNonNullElse(otherTags.remove(QuotaEntity.CLIENT_ID), "");
    String group = String.join(":", otherTags.values());
    // A plug-in stops clients with a limit of zero, for which no delay could be computed.
    return new ClientQuota(
        group.isEmpty() ? null : ClientQuota.shortenName(group),
        clientId.isEmpty() ? null : ClientQuota.shortenName(clientId),
        Math.max(limit, 1e-3));
  }

  private static boolean readsCluster(ClientQuotaCallback callback) {
    try {
      return !callback
          .getClass()
          .getMethod("updateClusterMetadata", Cluster.class)
          .getDeclaringClass()
          .equals(ClientQuotaCallback.class);
    } catch (NoSuchMethodException e) {
      throw new LinkageError("ClientQuotaCallback has no updateClusterMetadata", e);
    }
  }

  private void updateQuotas(HashTrie<QuotaEntity, SortedMap<String, Double>> next) {
    for (QuotaEntity entity : next.findChangedKeys(comparedQuotas)) {
      if (entity.parts().stream().noneMatch(part -> part.entityType().equals(QuotaEntity.IP))) {
        TYPES.keySet().stream()
            .map(name -> new QuotaKey(entity, name))
            .filter(key -> !Objects.equals(findValue(next, key), findValue(comparedQuotas, key)))
            .forEach(pendingQuotas::add);
      }
    }
    comparedQuotas = next;
    pendingQuotas.removeIf(key -> updateQuota(key, findValue(next, key)));
  }

  private static @Nullable Double findValue(
      HashTrie<QuotaEntity, SortedMap<String, Double>> quotas, QuotaKey key) {
    return quotas.getOrDefault(key.entity(), Collections.emptySortedMap()).get(key.name());
  }

  /**
   * Returns whether the plug-in has taken {@code value}. As on stock, a value that it refuses does
   * not keep the others from it.
   */
  private boolean updateQuota(QuotaKey key, @Nullable Double value) {
    ClientQuotaType type = requireNonNull(TYPES.get(key.name()));
    Entity entity = toEntity(key.entity());
    try {
      if (value == null) {
        callback.removeQuota(type, entity);
      } else {
        callback.updateQuota(type, entity, value);
      }
      return true;
    } catch (RuntimeException e) {
      LOG.warn("The quota callback has refused the {} quota of {}", type, entity, e);
      return false;
    }
  }

  /** Stock lists the user first. */
  private static Entity toEntity(QuotaEntity entity) {
    return new Entity(entity.parts().reversed().stream().map(QuotaAdapter::toPart).toList());
  }

  private static ClientQuotaEntity.ConfigEntity toPart(QuotaEntityPart part) {
    boolean isUser = part.entityType().equals(QuotaEntity.USER);
    return part.entityName() == null
        ? new EntityPart(
            "<default>",
            isUser
                ? ClientQuotaEntity.ConfigEntityType.DEFAULT_USER
                : ClientQuotaEntity.ConfigEntityType.DEFAULT_CLIENT_ID)
        : new EntityPart(
            part.entityName(),
            isUser
                ? ClientQuotaEntity.ConfigEntityType.USER
                : ClientQuotaEntity.ConfigEntityType.CLIENT_ID);
  }
}
