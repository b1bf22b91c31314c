package io.towline.broker.admin;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.NodeSettings;
import io.towline.config.Setting;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.metadata.config.TopicConfigs;
import io.towline.metadata.feature.StockRelease;
import io.towline.network.Endpoint;
import io.towline.network.Listeners;
import io.towline.network.NetworkSettings;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The conditions under which a stock broker rejects a change from {@code current} to {@code next}
 * as a whole. Each of them is a properties file with the dynamic values that the broker applies.
 */
final class StockValueRules {
  private static final long MIN_CLEANER_BYTES_PER_THREAD = (1 << 20) + 1;
  private static final long DEFAULT_CLEANER_BYTES = 128 << 20;
  private static final long UNLIMITED = -1;
  private static final long INHERITED_RETENTION = -2;

  private final StockRelease release;
  private final Config current;
  private final Config next;
  private final Set<String> violations = new LinkedHashSet<>();

  private StockValueRules(StockRelease release, Config current, Config next) {
    this.release = release;
    this.current = current;
    this.next = next;
  }

  /** Describes each value of {@code next} that violates a rule, and the expected values. */
  static List<String> listViolations(StockRelease release, Config current, Config next) {
    var rules = new StockValueRules(release, current, next);
    rules.checkThreadPools();
    rules.checkListeners();
    rules.checkCleanerBuffer();
    rules.checkRetention();
    rules.checkCordonedDirectories();
    return List.copyOf(rules.violations);
  }

  private void checkThreadPools() {
    checkThreadCount("background.threads", 10);
    checkThreadCount("num.io.threads", 8);
    checkThreadCount("num.recovery.threads.per.data.dir", release == StockRelease.V3_9 ? 1 : 2);
    checkThreadCount("num.replica.fetchers", 1);
    if (Boolean.parseBoolean(next.values().getOrDefault("log.cleaner.enable", "true").strip())) {
      checkThreadCount("log.cleaner.threads", 1);
    }
    if (release != StockRelease.V3_9) {
      checkThreadCount("remote.log.manager.copier.thread.pool.size", 10);
      checkThreadCount("remote.log.manager.expiration.thread.pool.size", 10);
      checkThreadCount("remote.log.reader.threads", 10);
    }
    String followerKey = "remote.log.manager.follower.thread.pool.size";
    if (release == StockRelease.V4_4 && next.values().containsKey(followerKey)) {
      checkThreadCount(followerKey, getNumber(current, "remote.log.manager.thread.pool.size", 2));
    }
  }

  private void checkThreadCount(String key, long defaultCount) {
    checkThreadCount(current, next, key, defaultCount);
  }

  private void checkThreadCount(Config before, Config after, String key, long defaultCount) {
    long count = getNumber(before, key, defaultCount);
    checkRange(key, getNumber(after, key, defaultCount), Math.max(1, count / 2), count * 2);
  }

  private void checkListeners() {
    for (Endpoint endpoint : new Listeners(current).getBound(NodeSettings.Role.BROKER)) {
      Config before = Listeners.getListenerConfig(current, endpoint.listenerName());
      Config after = Listeners.getListenerConfig(next, endpoint.listenerName());
      checkThreadCount(before, after, "num.network.threads", 3);
      for (String key : List.of("max.connections", "max.connection.creation.rate")) {
        long limit = getNumber(after, key, Integer.MAX_VALUE);
        if (limit != getNumber(before, key, Integer.MAX_VALUE)) {
          checkRange(key, limit, 1, Long.MAX_VALUE);
        }
      }
    }
    String overridesKey = NetworkSettings.MAX_CONNECTIONS_PER_IP_OVERRIDES.name();
    if (next.values().getOrDefault(overridesKey, "").isBlank()) {
      String key = NetworkSettings.MAX_CONNECTIONS_PER_IP.name();
      checkRange(key, getNumber(next, key, Integer.MAX_VALUE), 1, Long.MAX_VALUE);
    }
  }

  private void checkCleanerBuffer() {
    String key = "log.cleaner.dedupe.buffer.size";
    long sizeBytes = getNumber(next, key, DEFAULT_CLEANER_BYTES);
    long threadCount = Math.max(1, getNumber(next, "log.cleaner.threads", 1));
    checkRange(key, sizeBytes, MIN_CLEANER_BYTES_PER_THREAD * threadCount, Long.MAX_VALUE);
    String factorKey = "log.cleaner.io.buffer.load.factor";
    String factor = next.values().get(factorKey);
    if (release != StockRelease.V4_4 && factor != null && !(Double.parseDouble(factor) > 0)) {
      violations.add("%s=%s (expected more than 0)".formatted(factorKey, factor));
    }
  }

  /** Stock compares these values only when a default of a topic config changes. */
  private void checkRetention() {
    if (BrokerConfigs.getDefaultSettings().stream()
        .map(Setting::name)
        .allMatch(key -> Objects.equals(current.values().get(key), next.values().get(key)))) {
      return;
    }
    var configs = new EffectiveConfigs(next);
    checkLocalRetention("ms", configs.getStaticValue(TopicConfigs.RETENTION_MS));
    checkLocalRetention("bytes", configs.getStaticValue(TopicConfigs.RETENTION_BYTES));
  }

  private void checkLocalRetention(String unit, long retention) {
    String localKey = "log.local.retention." + unit;
    long localRetention = getNumber(next, localKey, INHERITED_RETENTION);
    if (localRetention == INHERITED_RETENTION) {
      localRetention = retention;
    } else if (retention > UNLIMITED) {
      checkRange(localKey, localRetention, 0, retention);
    }
    if (release == StockRelease.V4_4 && localRetention > UNLIMITED) {
      String lagKey = "log.remote.copy.lag." + unit;
      checkRange(lagKey, getNumber(next, lagKey, 0), UNLIMITED, localRetention);
    }
  }

  private void checkCordonedDirectories() {
    if (release == StockRelease.V4_4) {
      try {
        BrokerConfigChecks.checkCordonedDirectories(next);
      } catch (ConfigException _) {
        violations.add(BrokerConfigs.CORDONED_LOG_DIRS + " (expected * or entries of log.dirs)");
      }
    }
  }

  private void checkRange(String key, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      violations.add(
          "%s=%d (expected %s)"
              .formatted(
                  key,
                  value,
                  maximum == Long.MAX_VALUE ? "at least " + minimum : minimum + " to " + maximum));
    }
  }

  private static long getNumber(Config config, String key, long defaultValue) {
    return config.get(Setting.defineLong(key, defaultValue, Long.MIN_VALUE, ""));
  }
}
