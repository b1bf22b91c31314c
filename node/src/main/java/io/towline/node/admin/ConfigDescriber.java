package io.towline.node.admin;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.Setting;
import io.towline.metadata.Cluster;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.TopicNames;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.metadata.config.ClientMetricsConfigs;
import io.towline.metadata.config.ConfigEntry;
import io.towline.metadata.config.ConfigSource;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.metadata.config.GroupConfigs;
import io.towline.metadata.config.TopicConfigs;
import io.towline.network.Caller;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.MemoryMeter;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.admin.DescribeConfigsRequest;
import io.towline.protocol.message.admin.DescribeConfigsResponse;
import io.towline.protocol.message.admin.DescribeConfigsResponse.Entry;
import io.towline.protocol.message.admin.DescribeConfigsResponse.Result;
import io.towline.protocol.message.admin.DescribeConfigsResponse.Synonym;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;

/** Answers DescribeConfigs. A key whose type is unknown counts as sensitive. */
final class ConfigDescriber {
  /**
   * What the entries of a resource depend on. Most topics have the same overrides.
   *
   * @param keys the keys to resolve, or empty for all
   */
  private record EntrySource(
      byte resourceType, String nodeName, Map<String, String> overrides, Set<String> keys) {}

  private static final String BROKER_ID = "broker.id";

  private final Config config;
  private final int nodeId;
  private final EffectiveConfigs effectiveConfigs;
  private final Map<String, Setting<?>> settingsByName = new HashMap<>();
  private final LoggerConfigs loggers;

  ConfigDescriber(Config config, List<Setting<?>> settings, LoggerConfigs loggers) {
    this.config = config;
    this.nodeId = config.get(NodeSettings.NODE_ID);
    this.effectiveConfigs = new EffectiveConfigs(config);
    this.loggers = loggers;
    settings.forEach(setting -> settingsByName.put(setting.name(), setting));
  }

  DescribeConfigsResponse describe(
      DescribeConfigsRequest request, Caller caller, MetadataImage image, MemoryMeter memory) {
    var entriesBySource = new HashMap<EntrySource, List<Entry>>();
    BiFunction<ConfigResource, Set<String>, List<Entry>> describer =
        (resource, keys) -> {
          boolean isNode =
              resource.type() == ConfigResource.BROKER
                  || resource.type() == ConfigResource.BROKER_LOGGER;
          return entriesBySource.computeIfAbsent(
              new EntrySource(
                  resource.type(),
                  isNode ? resource.name() : "",
                  image.configs().get(resource),
                  isNode ? Set.of() : keys),
              source -> createEntries(request, resource, source.keys(), image, memory));
        };
    return new DescribeConfigsResponse(
        0,
        request.resources().stream()
            .map(resource -> describeResource(resource, caller, image, describer))
            .toList());
  }

  private static Result describeResource(
      DescribeConfigsRequest.Resource requested,
      Caller caller,
      MetadataImage image,
      BiFunction<ConfigResource, Set<String>, List<Entry>> describer) {
    var resource = new ConfigResource(requested.resourceType(), requested.resourceName());
    Set<String> keys =
        new HashSet<>(Objects.requireNonNullElse(requested.configurationKeys(), List.of()));
    try {
      ConfigAccess.authorize(caller, AclOperation.DESCRIBE_CONFIGS, resource);
      validateResource(resource, image);
      List<Entry> entries = describer.apply(resource, keys);
      if (!keys.isEmpty()) {
        entries = entries.stream().filter(entry -> keys.contains(entry.name())).toList();
      }
      return new Result(ErrorCode.NONE.code(), "", resource.type(), resource.name(), entries);
    } catch (ApiException e) {
      return new Result(
          e.error().code(), e.getMessage(), resource.type(), resource.name(), List.of());
    }
  }

  private static void validateResource(ConfigResource resource, MetadataImage image) {
    if (resource.type() == ConfigResource.TOPIC) {
      // Here an empty topic name is an invalid topic, not an invalid request.
      TopicNames.validate(resource.name());
    }
    ConfigAccess.validateName(resource);
    if (resource.type() == ConfigResource.TOPIC && image.getTopic(resource.name()) == null) {
      throw new ApiException(ErrorCode.UNKNOWN_TOPIC_OR_PARTITION);
    }
  }

  private List<Entry> createEntries(
      DescribeConfigsRequest request,
      ConfigResource resource,
      Set<String> keys,
      MetadataImage image,
      MemoryMeter memory) {
    boolean isNode = resource.type() == ConfigResource.BROKER;
    List<ConfigEntry> entries = getEntries(resource, keys, image);
    memory.reserve(entries.size() * LocalAdminApis.ENTRY_BYTES);
    var responseEntries = new ArrayList<Entry>(entries.size());
    for (ConfigEntry entry : entries) {
      responseEntries.add(toResponseEntry(entry, isNode, request));
    }
    return responseEntries;
  }

  private List<ConfigEntry> getEntries(
      ConfigResource resource, Set<String> keys, MetadataImage image) {
    Map<String, String> overrides = image.configs().get(resource);
    return switch (resource.type()) {
      case ConfigResource.TOPIC ->
          effectiveConfigs.describe(image, TopicConfigs.KEYS, overrides, keys);
      case ConfigResource.GROUP ->
          effectiveConfigs.describe(image, GroupConfigs.KEYS, overrides, keys);
      case ConfigResource.CLIENT_METRICS ->
          effectiveConfigs.describe(image, ClientMetricsConfigs.KEYS, overrides, keys);
      case ConfigResource.BROKER ->
          resource.name().isEmpty()
              ? describeClusterDefaults(overrides)
              : describeNode(resource, image);
      case ConfigResource.BROKER_LOGGER ->
          loggers.getLevels(resource.name()).entrySet().stream()
              .map(level ->
                  new ConfigEntry(
                      Setting.defineString(level.getKey(), null, ""),
                      level.getValue(),
                      ConfigSource.LOGGER,
                      List.of()))
              .toList();
      default ->
          throw new ApiException(
              ErrorCode.INVALID_REQUEST, "Unknown resource type %d.".formatted(resource.type()));
    };
  }

  private List<ConfigEntry> describeClusterDefaults(Map<String, String> overrides) {
    ConfigSource source = ConfigSource.DYNAMIC_CLUSTER_DEFAULT;
    return overrides.entrySet().stream()
        .filter(entry -> !BrokerConfigs.isPerBroker(entry.getKey()))
        .map(entry ->
            new ConfigEntry(
                getSetting(entry.getKey()),
                entry.getValue(),
                source,
                List.of(new ConfigEntry.Candidate(entry.getKey(), entry.getValue(), source))))
        .toList();
  }

  private List<ConfigEntry> describeNode(ConfigResource resource, MetadataImage image) {
    ConfigAccess.requireLocalNode(resource.name(), nodeId);
    var names = new TreeSet<>(settingsByName.keySet());
    names.addAll(config.values().keySet());
    names.addAll(image.configs().get(ConfigResource.CLUSTER_DEFAULT).keySet());
    names.addAll(image.configs().get(resource).keySet());
    if (image.getBroker(nodeId) != null) {
      names.add(BROKER_ID);
    }
    return names.stream()
        .map(name ->
            effectiveConfigs.describeNodeKey(image, addDerivedDefault(getSetting(name), image)))
        .toList();
  }

  /** Tools parse these keys, for which stock always gives a number. */
  private <T> Setting<T> addDerivedDefault(Setting<T> setting, MetadataImage image) {
    Object value =
        switch (setting.name()) {
          case BROKER_ID -> nodeId;
          case "default.replication.factor" -> image.cluster().getSafeReplicationFactor();
          case "offsets.topic.replication.factor", "transaction.state.log.replication.factor" ->
              PeerCapabilities.hasOnlyTowlineControllers(image.cluster())
                  ? image.cluster().getSafeReplicationFactor()
                  : Cluster.SAFE_REPLICATION_FACTOR;
          case "log.retention.hours", "log.roll.hours" -> Duration.ofDays(7).toHours();
          case "log.roll.jitter.hours" -> 0;
          default -> null;
        };
    return value == null
        ? setting
        : new Setting<>(
            setting.name(),
            setting.type() == Setting.Type.UNKNOWN ? Setting.Type.INT : setting.type(),
            value.toString(),
            setting.parser(),
            setting.description());
  }

  /** Returns the definition of any key that a node's file or dynamic configs may hold. */
  private Setting<?> getSetting(String name) {
    Setting<?> declared = settingsByName.get(name);
    if (declared != null) {
      return declared;
    }
    Setting<?> unprefixed = settingsByName.get(BrokerConfigs.removeListenerPrefix(name));
    Setting.Type type =
        unprefixed != null
            ? unprefixed.type()
            : Objects.requireNonNullElse(BrokerConfigs.findDynamicType(name), Setting.Type.UNKNOWN);
    return new Setting<String>(
        name, type, null, text -> text, unprefixed == null ? "" : unprefixed.description());
  }

  @SuppressWarnings("EnumOrdinal") // Setting.Type is declared in wire order.
  private static Entry toResponseEntry(
      ConfigEntry entry, boolean isNode, DescribeConfigsRequest request) {
    Setting.Type type = entry.setting().type();
    boolean isSensitive = type == Setting.Type.PASSWORD || type == Setting.Type.UNKNOWN;
    List<Synonym> synonyms =
        !request.includeSynonyms()
            ? List.of()
            : entry.candidates().stream()
                .map(candidate ->
                    new Synonym(
                        candidate.name(),
                        isSensitive ? null : candidate.value(),
                        candidate.source().code()))
                .toList();
    return new Entry(
        entry.name(),
        isSensitive ? null : entry.value(),
        isNode && BrokerConfigs.findDynamicType(entry.name()) == null,
        entry.source().code(),
        isSensitive,
        synonyms,
        (byte) type.ordinal(),
        request.includeDocumentation() ? entry.setting().description() : null);
  }
}
