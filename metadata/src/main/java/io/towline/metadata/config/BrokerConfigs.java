package io.towline.metadata.config;

import io.towline.config.ConfigProviders;
import io.towline.config.Setting;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataView;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The broker keys that can be set at run time, whether or not a Towline broker uses them. */
public final class BrokerConfigs {
  public static final String CORDONED_LOG_DIRS = "cordoned.log.dirs";

  /**
   * A cluster default of release 0.2.0. A new active controller marks the topic values of its rule,
   * and deletes it.
   */
  public static final String TWO_REPLICA_MIN_ISR_ENABLE = "towline.two.replica.min.isr.enable";

  /** The coordinators' topics to which no broker adds replicas automatically. */
  public static final String FIXED_REPLICATION_TOPICS = "towline.fixed.replication.topics";

  /**
   * A cluster default of earlier builds, which a new active controller moves to {@link
   * ExpandableTopics}.
   */
  public static final String EXPANDABLE_TOPIC_IDS = "towline.expandable.topic.ids";

  /**
   * A cluster default that suspends retention and compaction. {@code towline quorum recover} sets
   * it, because the topic configs that it keeps can be outdated.
   */
  public static final String RETENTION_PAUSED = "towline.retention.paused";

  private static final String LISTENER_PREFIX = "listener.name.";
  private static final Set<String> STATIC_SYNONYMS =
      Set.of(
          "log.message.format.version",
          "log.roll.hours",
          "log.roll.jitter.hours",
          "log.retention.minutes",
          "log.retention.hours",
          "log.flush.scheduler.interval.ms");
  private static final Map<String, String> LIST_DEFAULTS =
      Map.of(
          "listeners",
          "PLAINTEXT://:9092",
          "log.cleanup.policy",
          "delete",
          "metric.reporters",
          "org.apache.kafka.common.metrics.JmxReporter",
          "sasl.enabled.mechanisms",
          "GSSAPI",
          "sasl.kerberos.principal.to.local.rules",
          "DEFAULT",
          "ssl.enabled.protocols",
          "TLSv1.2,TLSv1.3");
  private static final Pattern TLS_STORE_KEY =
      Pattern.compile("ssl\\.(keystore\\..+|truststore\\..+|key\\.password)");
  private static final Set<String> PER_BROKER_KEYS =
      Set.of(
          CORDONED_LOG_DIRS,
          "listeners",
          "listener.security.protocol.map",
          "principal.builder.class");

  /** The only keys that can have a listener prefix in the cluster default. */
  private static final Set<String> CLUSTER_LISTENER_KEYS =
      Set.of("max.connections", "max.connection.creation.rate", "num.network.threads");

  private static final Map<String, Long> MINIMUMS = new HashMap<>();
  private static final SortedMap<String, Setting<?>> DEFAULT_SETTINGS = new TreeMap<>();
  private static final Map<String, Setting.Type> DYNAMIC_TYPES = new HashMap<>();

  static {
    for (ConfigKey<?> key : TopicConfigs.KEYS.list()) {
      for (ConfigKey.Synonym synonym : key.synonyms()) {
        DEFAULT_SETTINGS.put(synonym.name(), defineDefault("topic", key, synonym));
        if (!STATIC_SYNONYMS.contains(synonym.name())) {
          DYNAMIC_TYPES.put(synonym.name(), key.setting().type());
        }
      }
    }
    addIntegerKeys(
        Setting.Type.INT,
        0,
        """
        group.consumer.assignment.interval.ms group.share.assignment.interval.ms
        group.streams.assignment.interval.ms log.cleaner.io.buffer.size
        max.connection.creation.rate max.connections max.connections.per.ip
        """);
    addIntegerKeys(
        Setting.Type.INT,
        1,
        """
        background.threads log.cleaner.threads num.io.threads num.network.threads
        num.recovery.threads.per.data.dir num.replica.fetchers producer.id.expiration.ms
        remote.fetch.max.wait.ms remote.log.reader.threads remote.log.manager.copier.thread.pool.size
        remote.log.manager.expiration.thread.pool.size remote.log.manager.follower.thread.pool.size
        """);
    addIntegerKeys(
        Setting.Type.INT,
        512 << 10,
        "group.coordinator.cached.buffer.max.bytes share.coordinator.cached.buffer.max.bytes");
    addKeys(
        Setting.Type.SHORT,
        "sasl.login.refresh.buffer.seconds sasl.login.refresh.min.period.seconds");
    addIntegerKeys(
        Setting.Type.LONG,
        0,
        """
        follower.replication.throttled.rate leader.replication.throttled.rate log.cleaner.backoff.ms
        replica.alter.log.dirs.io.max.bytes.per.second
        """);
    addIntegerKeys(
        Setting.Type.LONG,
        1,
        """
        log.cleaner.dedupe.buffer.size remote.list.offsets.request.timeout.ms
        remote.log.index.file.cache.total.size.bytes remote.log.manager.copy.max.bytes.per.second
        remote.log.manager.fetch.max.bytes.per.second
        """);
    addKeys(Setting.Type.LONG, "sasl.kerberos.min.time.before.relogin");
    addKeys(
        Setting.Type.DOUBLE,
        """
        log.cleaner.io.buffer.load.factor log.cleaner.io.max.bytes.per.second
        sasl.kerberos.ticket.renew.jitter sasl.kerberos.ticket.renew.window.factor
        sasl.login.refresh.window.factor sasl.login.refresh.window.jitter
        """);
    addKeys(
        Setting.Type.BOOLEAN,
        """
        errors.deadletterqueue.auto.create.topics.enable follower.fetch.last.tiered.offset.enable
        group.consumer.assignor.offload.enable group.share.assignor.offload.enable
        group.streams.assignor.offload.enable transaction.partition.verification.enable
        """);
    addKeys(
        Setting.Type.LIST,
        """
        config.providers cordoned.log.dirs listeners metric.reporters sasl.enabled.mechanisms
        sasl.kerberos.principal.to.local.rules ssl.cipher.suites ssl.enabled.protocols
        """);
    addKeys(Setting.Type.BOOLEAN, TWO_REPLICA_MIN_ISR_ENABLE);
    addKeys(Setting.Type.BOOLEAN, RETENTION_PAUSED);
    addKeys(Setting.Type.LIST, FIXED_REPLICATION_TOPICS);
    addKeys(Setting.Type.LIST, EXPANDABLE_TOPIC_IDS);
    addKeys(Setting.Type.CLASS, "principal.builder.class ssl.engine.factory.class");
    addKeys(
        Setting.Type.STRING,
        """
        errors.deadletterqueue.topic.name.prefix listener.security.protocol.map
        max.connections.per.ip.overrides sasl.kerberos.kinit.cmd sasl.kerberos.service.name
        sasl.mechanism.inter.broker.protocol ssl.client.auth ssl.endpoint.identification.algorithm
        ssl.keymanager.algorithm ssl.keystore.location ssl.keystore.type ssl.protocol ssl.provider
        ssl.secure.random.implementation ssl.trustmanager.algorithm ssl.truststore.location
        ssl.truststore.type
        """);
    addKeys(
        Setting.Type.PASSWORD,
        """
        sasl.jaas.config ssl.key.password ssl.keystore.certificate.chain ssl.keystore.key
        ssl.keystore.password ssl.truststore.certificates ssl.truststore.password
        """);
  }

  private BrokerConfigs() {}

  /** Returns the cluster default of {@link #FIXED_REPLICATION_TOPICS}. */
  public static List<String> listFixedReplicationTopics(MetadataView image) {
    String value =
        image
            .configs()
            .get(ConfigResource.CLUSTER_DEFAULT)
            .getOrDefault(FIXED_REPLICATION_TOPICS, "");
    return Setting.parseList(value);
  }

  /** Returns the cluster default of {@link #RETENTION_PAUSED}. */
  public static boolean isRetentionPaused(MetadataView image) {
    return Boolean.parseBoolean(
        image
            .configs()
            .get(ConfigResource.CLUSTER_DEFAULT)
            .getOrDefault(RETENTION_PAUSED, "")
            .strip());
  }

  /** Returns the broker keys that supply the defaults of topic configs. */
  public static List<Setting<?>> getDefaultSettings() {
    return List.copyOf(DEFAULT_SETTINGS.values());
  }

  /** Returns the broker keys that supply the defaults of group configs. */
  public static List<Setting<?>> getGroupDefaultSettings() {
    var settings = new ArrayList<Setting<?>>();
    for (ConfigKey<?> key : GroupConfigs.KEYS.list()) {
      key.synonyms().forEach(synonym -> settings.add(defineDefault("group", key, synonym)));
    }
    return List.copyOf(settings);
  }

  /** Returns whether {@code name} supplies a topic default, but only from a properties file. */
  public static boolean isStaticSynonym(String name) {
    return STATIC_SYNONYMS.contains(name);
  }

  /** Returns whether {@code name}, which has no listener prefix, configures a TLS store. */
  public static boolean isTlsStoreKey(String name) {
    return TLS_STORE_KEY.matcher(name).matches();
  }

  /** Returns whether {@code name}, with or without a listener prefix, is a TLS or SASL key. */
  public static boolean isSecurityKey(String name) {
    String plainName = removeListenerPrefix(name);
    return plainName.startsWith("ssl.")
        || plainName.startsWith("sasl.")
        || name.endsWith(".sasl.jaas.config");
  }

  /** Returns whether {@code name} has an effect only for one broker, not as a cluster default. */
  public static boolean isPerBroker(String name) {
    return name.startsWith(LISTENER_PREFIX)
        ? !CLUSTER_LISTENER_KEYS.contains(removeListenerPrefix(name))
        : isSecurityKey(name) || PER_BROKER_KEYS.contains(name);
  }

  /** Returns {@code name} without a {@code listener.name.NAME.} prefix. */
  public static String removeListenerPrefix(String name) {
    return name.startsWith(LISTENER_PREFIX)
        ? name.substring(name.indexOf('.', LISTENER_PREFIX.length()) + 1)
        : name;
  }

  /** Returns the type of a key that can be set at run time, or null for any other key. */
  public static Setting.@Nullable Type findDynamicType(String name) {
    return DYNAMIC_TYPES.get(
        name.endsWith(".sasl.jaas.config") ? "sasl.jaas.config" : removeListenerPrefix(name));
  }

  /** Returns the value from which APPEND and SUBTRACT start, or null if the key is not a list. */
  public static @Nullable String findListDefault(String name) {
    return DYNAMIC_TYPES.get(name) == Setting.Type.LIST
        ? LIST_DEFAULTS.getOrDefault(name, "")
        : null;
  }

  /** Throws {@link ApiException} if a known key has a value that the brokers cannot use. */
  public static void validateValue(MetadataView metadata, String name, String text) {
    if (isStaticSynonym(name)) {
      throw new ApiException(
          ErrorCode.INVALID_CONFIG,
          name + " cannot be changed at run time. Change the properties file and restart.");
    }
    // Each broker resolves config providers itself.
    if (!ConfigProviders.hasReference(text)) {
      validateResolvedValue(metadata, name, text);
    } else if (name.startsWith("towline.")) {
      throw new ApiException(
          ErrorCode.INVALID_CONFIG,
          "%.200s must not have a config provider reference.".formatted(name));
    }
  }

  /** Like {@link #validateValue}, but a reference in {@code text} is only text. */
  public static void validateResolvedValue(MetadataView metadata, String name, String text) {
    Setting<?> setting = DEFAULT_SETTINGS.get(name);
    try {
      var _ =
          setting != null ? setting.parser().apply(text.strip()) : parseByType(name, text.strip());
    } catch (IllegalArgumentException e) {
      throw ValueRules.createValueError(name, text, e);
    }
    ReleaseRules.validateBrokerValue(metadata, name, text);
  }

  private static Object parseByType(String name, String text) {
    long minimum = MINIMUMS.getOrDefault(removeListenerPrefix(name), Long.MIN_VALUE);
    return switch (findDynamicType(name)) {
      case BOOLEAN -> Setting.parseBoolean(text);
      case SHORT -> Setting.parseLong(text, Short.MIN_VALUE, Short.MAX_VALUE);
      case INT -> Setting.parseLong(text, Math.max(minimum, Integer.MIN_VALUE), Integer.MAX_VALUE);
      case LONG -> Setting.parseLong(text, minimum, Long.MAX_VALUE);
      case DOUBLE -> Double.valueOf(text);
      case null, default -> text;
    };
  }

  private static <T> Setting<T> defineDefault(
      String resourceName, ConfigKey<T> key, ConfigKey.Synonym synonym) {
    Setting<T> setting = key.setting();
    boolean isPrimary = synonym.equals(key.synonyms().getFirst());
    return new Setting<>(
        synonym.name(),
        synonym.unitFactor() == 1 ? setting.type() : Setting.Type.INT,
        isPrimary ? setting.defaultText() : null,
        text -> key.parse(synonym.convert(text)),
        isPrimary
            ? "%s The default of the %s config %s."
                .formatted(setting.description(), resourceName, key.name())
            : "Used if %s is not set.".formatted(key.synonyms().getFirst().name()));
  }

  private static void addIntegerKeys(Setting.Type type, long minimum, String names) {
    addKeys(type, names);
    splitNames(names).forEach(name -> MINIMUMS.put(name, minimum));
  }

  private static void addKeys(Setting.Type type, String names) {
    splitNames(names).forEach(name -> DYNAMIC_TYPES.put(name, type));
  }

  private static Stream<String> splitNames(String names) {
    return Pattern.compile("\\s+").splitAsStream(names);
  }
}
