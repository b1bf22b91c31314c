package io.towline.node;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.NodeSettings;
import io.towline.config.ProviderException;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.Configs;
import io.towline.metadata.collection.IntTrie;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.metadata.config.NodeOverrides;
import io.towline.network.Futures;
import io.towline.network.Network;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.raft.QuorumSettings;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Applies a node's dynamic connection limits and TLS stores to its network. */
public final class NetworkReconfigurer implements MetadataListener {
  private static final int PROVIDER_RETRY_INTERVAL_MS = 3000;

  private final Config config;
  private final Network network;
  private final ConfigResource localResource;

  /** Null until the first call of {@link Network#reconfigure}, which completes the start-up. */
  private @Nullable Config applied;

  private final AtomicReference<@Nullable NodeOverrides> pendingOverrides = new AtomicReference<>();
  private CompletableFuture<?> resolution = CompletableFuture.completedFuture(true);
  private List<Map<String, String>> examinedValues = List.of();
  private @Nullable IntTrie<RegisterControllerRecord> examinedControllers;

  public NetworkReconfigurer(Config config, Network network) {
    this.config = config;
    this.network = network;
    localResource = ConfigResource.ofBroker(config.get(NodeSettings.NODE_ID));
  }

  /** Returns whether a change of the network key {@code key} takes effect without a restart. */
  public static boolean isDynamic(String key) {
    String plainKey = BrokerConfigs.removeListenerPrefix(key);
    return plainKey.startsWith("max.connections")
        || (!plainKey.equals(key) && BrokerConfigs.isTlsStoreKey(plainKey));
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Images share the registrations that did not change.
  public void handleUpdate(MetadataUpdate update) {
    IntTrie<RegisterControllerRecord> controllers = update.image().cluster().controllers();
    if (update.isCaughtUp() && controllers != examinedControllers) {
      examinedControllers = controllers;
      network.setControllerHosts(listControllerHosts(controllers));
    }
    Configs configs = update.image().configs();
    List<Map<String, String>> values =
        List.of(configs.get(ConfigResource.CLUSTER_DEFAULT), configs.get(localResource));
    if (!update.isCaughtUp() || isExamined(values)) {
      return;
    }
    examinedValues = values;
    NodeOverrides overrides = NodeOverrides.read(config, update.image());
    if (resolution.isDone() && overrides.listReferencingKeys().isEmpty()) {
      applyOverrides(overrides);
    } else if (pendingOverrides.getAndSet(overrides) == null) {
      // A config provider may block, which the replay of metadata must not.
      resolution =
          resolution.thenRunAsync(
              () ->
                  Futures.runOrHalt(
                      () -> applyOverrides(requireNonNull(pendingOverrides.getAndSet(null)))),
              Thread::startVirtualThread);
    }
  }

  /** Repeats the resolution while a config provider fails, until newer overrides are pending. */
  private void applyOverrides(NodeOverrides overrides) {
    while (true) {
      var failures = new ArrayList<ConfigException>();
      Config next = overrides.resolveConfig(NetworkReconfigurer::isDynamic, failures::add);
      if (!next.equals(applied)) {
        applied = next;
        network.reconfigure(next);
      }
      if (failures.stream().noneMatch(ProviderException.class::isInstance)) {
        return;
      }
      new CompletableFuture<Boolean>()
          .completeOnTimeout(true, PROVIDER_RETRY_INTERVAL_MS, MILLISECONDS)
          .join();
      if (pendingOverrides.get() != null) {
        return;
      }
    }
  }

  /** Compares by identity, so that setting a value again resolves its references again. */
  @SuppressWarnings("ReferenceEquality")
  private boolean isExamined(List<Map<String, String>> values) {
    return !examinedValues.isEmpty()
        && values.getFirst() == examinedValues.getFirst()
        && values.getLast() == examinedValues.getLast();
  }

  /** Includes loopback, the source address of a tool on this host. */
  private Set<String> listControllerHosts(Iterable<RegisterControllerRecord> controllers) {
    var hosts = new HashSet<String>();
    hosts.add(InetAddress.getLoopbackAddress().getHostAddress());
    config.get(QuorumSettings.VOTERS).values().forEach(voter -> hosts.add(voter.getHostString()));
    for (RegisterControllerRecord controller : controllers) {
      controller.endPoints().forEach(endpoint -> hosts.add(endpoint.host()));
    }
    return hosts;
  }
}
