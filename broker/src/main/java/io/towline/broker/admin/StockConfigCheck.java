package io.towline.broker.admin;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.Setting;
import io.towline.metadata.Broker;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.Configs;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.metadata.config.NodeOverrides;
import io.towline.metadata.feature.StockRelease;
import io.towline.network.Client;
import io.towline.network.Network;
import io.towline.network.RequestSender;
import io.towline.node.IgnoredDynamicKeys;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.message.admin.AlterConfigsResult;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;

/**
 * Has a stock broker validate a change of the cluster defaults, as it would if the client had sent
 * the request to it. Its rules depend on its properties file, such as that a thread pool at most
 * doubles, and it applies no later default while a stored one violates them. Before a rollback
 * there is no such broker, so {@link StockValueRules} takes its place.
 */
public final class StockConfigCheck {
  private static final int TIMEOUT_MS = 10_000;
  private static final String CLEANUP_POLICY = "log.cleanup.policy";

  private final Client client;
  private final String listenerName;

  StockConfigCheck(Network network, int brokerId) {
    client =
        network.createClient(
            NodeSettings.Role.BROKER, "broker-%d-config-check".formatted(brokerId));
    listenerName = network.listeners().getOutboundName(NodeSettings.Role.BROKER);
  }

  /**
   * Blocks, and throws {@link ApiException} if the first active stock broker refuses {@code change}
   * or does not answer, or if none can check a key that only stock applies.
   */
  void validateChange(MetadataImage image, IncrementalAlterConfigsRequest.Resource change) {
    for (Broker broker : image.getBrokers()) {
      RegisteredEndpoint endpoint = broker.getEndpoint(listenerName);
      if (endpoint != null
          && broker.isActive()
          && !IncarnationIds.isFromTowline(broker.incarnationId())) {
        if (requestValidation(broker.id(), endpoint, change)) {
          return;
        }
        break;
      }
    }
    if (!PeerCapabilities.listStockBrokerIds(image).isEmpty()) {
      Map<String, String> stored = image.configs().get(ConfigResource.CLUSTER_DEFAULT);
      // AlterConfigs repeats every stored value.
      change.configs().stream()
          .filter(operation -> !Objects.equals(operation.value(), stored.get(operation.name())))
          .forEach(StockConfigCheck::requireCheckedLocally);
    }
  }

  /**
   * Describes the dynamic values of {@code image} that a stock broker would reject at its start
   * with the properties {@code file}.
   *
   * @param snapshot the broker's latest snapshot. Kafka 4.4 starts with its values, and then
   *     changes them to those of {@code image}
   */
  public static List<String> listRejectedValues(
      StockRelease release, Config file, MetadataImage snapshot, MetadataImage image) {
    Configs loaded = (release == StockRelease.V4_4 ? snapshot : MetadataImage.EMPTY).configs();
    ConfigResource broker = ConfigResource.ofBroker(file.get(NodeSettings.NODE_ID));
    Map<String, String> loadedDefaults =
        omitListenerKeys(loaded.get(ConfigResource.CLUSTER_DEFAULT));
    Map<String, String> loadedOwnValues = omitListenerKeys(loaded.get(broker));
    Map<String, String> defaults = image.configs().get(ConfigResource.CLUSTER_DEFAULT);
    Map<String, String> ownValues = image.configs().get(broker);
    List<String> immutableKeys = listImmutableListenerKeys(file, ownValues);
    if (!immutableKeys.isEmpty()) {
      return immutableKeys;
    }
    Config initial = mergeValues(file, loadedDefaults, loadedOwnValues);
    if (!StockValueRules.listViolations(release, initial, initial).isEmpty()) {
      initial = file;
    }
    Config target = mergeValues(file, defaults, ownValues);
    // Stock applies the cluster defaults and the broker's own values in either order.
    for (Config partial :
        List.of(
            mergeValues(file, defaults, loadedOwnValues),
            mergeValues(file, loadedDefaults, ownValues))) {
      boolean isApplied = StockValueRules.listViolations(release, initial, partial).isEmpty();
      List<String> violations =
          StockValueRules.listViolations(release, isApplied ? partial : initial, target);
      if (!violations.isEmpty()) {
        return violations;
      }
    }
    // Kafka 4.4 drops only this value, and then deletes by the file's policy.
    String policy = target.values().getOrDefault(CLEANUP_POLICY, "");
    List<String> names = Setting.parseList(policy);
    return release == StockRelease.V4_4
            && Set.copyOf(names).size() < names.size()
            && !policy.equals(file.values().get(CLEANUP_POLICY))
        ? List.of("%s=%s (expected no duplicate)".formatted(CLEANUP_POLICY, policy))
        : List.of();
  }

  /** Kafka 4.4 loads no key with a listener prefix from a snapshot. */
  private static Map<String, String> omitListenerKeys(Map<String, String> values) {
    var loaded = new HashMap<>(values);
    loaded.keySet().removeIf(StockConfigCheck::hasListenerPrefix);
    return loaded;
  }

  /** Describes the keys of {@code ownValues} that stock cannot change on an existing listener. */
  private static List<String> listImmutableListenerKeys(
      Config file, Map<String, String> ownValues) {
    return ownValues.keySet().stream()
        .filter(key ->
            hasListenerPrefix(key)
                && BrokerConfigs.isPerBroker(key)
                && !BrokerConfigs.isSecurityKey(key)
                && !Objects.equals(ownValues.get(key), file.values().get(key)))
        .sorted()
        .map(key -> key + " (expected no dynamic value, or the file's)")
        .toList();
  }

  private static boolean hasListenerPrefix(String key) {
    return !BrokerConfigs.removeListenerPrefix(key).equals(key);
  }

  /** Omits each value that is invalid by itself, as stock does. */
  private static Config mergeValues(
      Config file, Map<String, String> defaults, Map<String, String> ownValues) {
    var overrides = new NodeOverrides(file, defaults, ownValues);
    var values =
        new HashMap<>(
            overrides
                .resolveConfig(key ->
                    BrokerConfigs.findDynamicType(key) != null
                        && !BrokerConfigs.isSecurityKey(key)
                        && !IgnoredDynamicKeys.isStaticListenerKey(key))
                .values());
    values.entrySet().removeIf(entry -> !isValid(entry.getKey(), entry.getValue()));
    return file.withOverrides(values);
  }

  private static boolean isValid(String key, String value) {
    try {
      BrokerConfigs.validateResolvedValue(MetadataImage.EMPTY, key, value);
      return true;
    } catch (ApiException _) {
      return false;
    }
  }

  /** Towline checks only the type and range of a key that it does not apply. */
  private static void requireCheckedLocally(IncrementalAlterConfigsRequest.Operation operation) {
    ApiException.requireValidRequest(
        operation.configOperation() == IncrementalAlterConfigsRequest.DELETE
            || BrokerConfigs.findDynamicType(operation.name()) == null
            || operation.name().startsWith("towline.")
            || IgnoredDynamicKeys.isApplied(operation.name()),
        "No stock broker has validated %.200s. Send the change to one, or start one and give this broker's principal AlterConfigs on the cluster."
            .formatted(operation.name()));
  }

  /** Returns false if the broker denies ALTER_CONFIGS to this broker's principal. */
  private boolean requestValidation(
      int brokerId, RegisteredEndpoint endpoint, IncrementalAlterConfigsRequest.Resource change) {
    var request = new IncrementalAlterConfigsRequest(List.of(change), /* validateOnly= */ true);
    try (RequestSender sender = client.createSender(endpoint.host(), endpoint.port())) {
      for (AlterConfigsResult result : sender.send(request, TIMEOUT_MS).join().responses()) {
        if (result.errorCode() == ErrorCode.CLUSTER_AUTHORIZATION_FAILED.code()) {
          return false;
        }
        // Any other error is the controller's.
        ApiException.requireValidRequest(
            result.errorCode() != ErrorCode.INVALID_REQUEST.code(),
            "Stock broker %d refuses the change: %s".formatted(brokerId, result.errorMessage()));
      }
      return true;
    } catch (CompletionException e) {
      throw new ApiException(
          ErrorCode.REQUEST_TIMED_OUT,
          "Nothing was changed, because stock broker %d did not validate the change: %s"
              .formatted(brokerId, e.getCause()));
    }
  }
}
