package io.towline.controller.admin;

import static io.towline.protocol.ApiException.requireValidConfig;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.Setting;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Lookups;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestItems;
import io.towline.controller.partition.MinIsrChanges;
import io.towline.controller.topic.TieredTopics;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataView;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.metadata.config.ConfigKeys;
import io.towline.metadata.config.ConfigValidator;
import io.towline.metadata.config.NodeOverrides;
import io.towline.metadata.config.TopicConfigs;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.network.NetworkSettings;
import io.towline.node.admin.ConfigAccess;
import io.towline.node.plugin.Policies;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.admin.AlterConfigsRequest;
import io.towline.protocol.message.admin.AlterConfigsResult;
import io.towline.protocol.message.admin.AlteredResource;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.raft.QuorumSettings;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Validates and writes the config changes of both config APIs. Each resource is all or nothing. */
final class ConfigEditor {
  /**
   * The change that one API asks for on a resource.
   *
   * @param <T> the request's element
   */
  @FunctionalInterface
  interface Edit<T> {
    /** Maps the current overrides to the new values; null deletes a key. */
    Map<String, @Nullable String> computeValues(T element, Map<String, String> previous);
  }

  private static final String MIN_ISR = TopicConfigs.MIN_INSYNC_REPLICAS.name();

  private final Config config;
  private final ConfigValidator validator;
  private final MinIsrChanges minIsrChanges;
  private final Set<Integer> staticVoterIds;

  ConfigEditor(Config config, MinIsrChanges minIsrChanges) {
    this.config = config;
    this.minIsrChanges = minIsrChanges;
    validator = new ConfigValidator(config);
    staticVoterIds = config.get(QuorumSettings.VOTERS).keySet();
  }

  /** Returns one result for each distinct resource. */
  <T extends AlteredResource> List<AlterConfigsResult> apply(
      List<T> elements,
      Edit<T> edit,
      boolean validateOnly,
      RequestContext context,
      ChangeSet changes) {
    MetadataView image = changes.getImage();
    List<AlterConfigsResult> results = new ArrayList<>();
    List<ConfigRecord> records = new ArrayList<>();
    for (List<T> group : RequestItems.groupByKey(elements, ConfigEditor::getResource)) {
      ConfigResource resource = getResource(group.getFirst());
      try {
        checkResource(resource, group, context);
        Map<String, String> previous = image.configs().get(resource);
        Map<String, @Nullable String> values = edit.computeValues(group.getFirst(), previous);
        List<ConfigRecord> changed =
            createRecords(resource, previous, values, context.isForwarded(), image);
        context
            .pluginAnswers()
            .checkPolicy(
                Policies.ConfigChange.class, () -> describeChange(group.getFirst(), changed));
        records.addAll(changed);
        results.add(
            new AlterConfigsResult(ErrorCode.NONE.code(), null, resource.type(), resource.name()));
      } catch (ApiException e) {
        results.add(
            new AlterConfigsResult(
                e.error().code(), e.getMessage(), resource.type(), resource.name()));
      }
    }
    if (!validateOnly && !context.pluginAnswers().isIncomplete()) {
      minIsrChanges.appendConfigRecords(changes, records);
    }
    return results;
  }

  /** As on stock, a policy does not see the keys that AlterConfigs deletes by omitting them. */
  private static Policies.ConfigChange describeChange(
      AlteredResource element, List<ConfigRecord> records) {
    Map<String, @Nullable String> values = new HashMap<>();
    records.forEach(record -> values.put(record.name(), record.value()));
    if (element instanceof AlterConfigsRequest.Resource replacement) {
      values
          .keySet()
          .retainAll(
              replacement.configs().stream()
                  .map(AlterConfigsRequest.Entry::name)
                  .collect(Collectors.toSet()));
    }
    return new Policies.ConfigChange(getResource(element), values);
  }

  private static ConfigResource getResource(AlteredResource element) {
    return new ConfigResource(element.resourceType(), element.resourceName());
  }

  private static void checkResource(
      ConfigResource resource, List<?> group, RequestContext context) {
    if (!ConfigResource.TYPES.contains(resource.type())) {
      throw new ApiException(
          ErrorCode.UNSUPPORTED_VERSION, "Unknown resource type %d.".formatted(resource.type()));
    }
    RequestItems.checkUnique(group);
    if (resource.type() == ConfigResource.BROKER_LOGGER) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "Log levels can be changed only with IncrementalAlterConfigs.");
    }
    ConfigAccess.authorize(context.caller(), AclOperation.ALTER_CONFIGS, resource);
  }

  private List<ConfigRecord> createRecords(
      ConfigResource resource,
      Map<String, String> previous,
      Map<String, @Nullable String> values,
      boolean isForwarded,
      MetadataView image) {
    Map<String, String> next = new TreeMap<>(previous);
    ConfigKeys keys = ConfigKeys.findForType(resource.type());
    if (keys != null) {
      // An older release may have logged keys that no longer exist. They must not block changes.
      next.keySet().removeIf(name -> keys.find(name) == null);
    }
    List<ConfigRecord> records = new ArrayList<>();
    values.forEach((name, value) -> {
      // A repeated broker value is written again, since it makes brokers reload their key
      // stores.
      if (resource.type() == ConfigResource.BROKER || !Objects.equals(value, previous.get(name))) {
        records.add(new ConfigRecord(resource.type(), resource.name(), name, value));
        next.compute(name, (_, _) -> value);
      }
    });
    records.forEach(record -> checkRecord(record, previous, isForwarded, image));
    ConfigAccess.validateName(resource);
    validateResult(resource, previous, next, image);
    // A forwarding broker has made this check with its own file, which may have the overrides.
    if (resource.type() == ConfigResource.BROKER
        && !isForwarded
        && values.keySet().stream().anyMatch(ConfigEditor::isAddressLimit)) {
      checkAddressLimits(resource, next, image);
    }
    return records;
  }

  private static boolean isAddressLimit(String key) {
    return key.startsWith(NetworkSettings.MAX_CONNECTIONS_PER_IP.name());
  }

  private void checkAddressLimits(
      ConfigResource resource, Map<String, String> next, MetadataView image) {
    Map<String, String> defaults =
        resource.name().isEmpty() ? Map.of() : image.configs().get(ConfigResource.CLUSTER_DEFAULT);
    var overrides = new NodeOverrides(config, defaults, next);
    // Only the node that uses a reference can resolve it.
    if (overrides.listReferencingKeys().stream().noneMatch(ConfigEditor::isAddressLimit)) {
      try {
        NetworkSettings.requireAdmittedAddress(
            overrides.resolveConfig(ConfigEditor::isAddressLimit));
      } catch (ConfigException e) {
        throw new ApiException(ErrorCode.INVALID_CONFIG, "%.1000s".formatted(e.getMessage()));
      }
    }
  }

  private static void checkRecord(
      ConfigRecord record, Map<String, String> previous, boolean isForwarded, MetadataView image) {
    String value = record.value();
    requireValidConfig(
        value == null || value.getBytes(StandardCharsets.UTF_8).length <= Short.MAX_VALUE,
        "A config value must not exceed 32767 bytes.");
    if (record.resourceType() != ConfigResource.BROKER) {
      return;
    }
    if (record.name().equals(MIN_ISR)) {
      requireValidConfig(
          !image.features().isElrEnabled() || (record.resourceName().isEmpty() && value != null),
          "While ELR is enabled, min.insync.replicas must have a cluster default and no per-broker value.");
      // Controllers read this value too, and a stock one fails on anything but an integer.
      requireValidConfig(
          value == null || value.matches("\\d+"), "min.insync.replicas must be an integer.");
    }
    if (record.name().equals(BrokerConfigs.CORDONED_LOG_DIRS)) {
      requireValidConfig(
          image.metadataVersion().supportsCordonedDirectories(),
          "cordoned.log.dirs needs metadata.version %s.".formatted(MetadataVersion.V4_3_IV0));
      // Only the broker knows its paths, so only it can validate an addition.
      requireValidConfig(
          isForwarded
              || value == null
              || Setting.parseList(previous.getOrDefault(record.name(), ""))
                  .containsAll(Setting.parseList(value)),
          "A request sent directly to a controller can only remove entries from cordoned.log.dirs.");
    }
  }

  private void validateResult(
      ConfigResource resource,
      Map<String, String> previous,
      Map<String, String> next,
      MetadataView image) {
    switch (resource.type()) {
      case ConfigResource.TOPIC -> {
        validator.validateTopic(image, previous, next);
        TieredTopics.validateChange(image, previous, next, validator.supportsTieredTopics());
        Lookups.requireTopic(image, resource.name());
      }
      case ConfigResource.GROUP -> validator.validateGroup(image, previous, next);
      case ConfigResource.CLIENT_METRICS -> validator.validateClientMetrics(image, previous, next);
      default -> {
        if (!resource.name().isEmpty()) {
          requireNode(ConfigAccess.parseNodeId(resource.name()), image);
        }
        next.entrySet().stream()
            .filter(entry -> !entry.getValue().equals(previous.get(entry.getKey())))
            .forEach(entry -> BrokerConfigs.validateValue(image, entry.getKey(), entry.getValue()));
      }
    }
  }

  private void requireNode(int nodeId, MetadataView image) {
    if (image.getBroker(nodeId) == null
        && image.cluster().controllers().get(nodeId) == null
        && !staticVoterIds.contains(nodeId)) {
      throw new ApiException(
          ErrorCode.BROKER_ID_NOT_REGISTERED,
          "No broker or controller has id %d.".formatted(nodeId));
    }
  }
}
