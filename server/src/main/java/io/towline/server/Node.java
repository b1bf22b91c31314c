package io.towline.server;

import static java.util.Objects.requireNonNullElse;

import io.towline.broker.BrokerServer;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.NodeSettings.Role;
import io.towline.controller.BootstrapCleaner;
import io.towline.controller.ControllerServer;
import io.towline.metadata.Broker;
import io.towline.network.Authorizer;
import io.towline.network.Network;
import io.towline.network.transport.NettyNetwork;
import io.towline.node.IgnoredDynamicKeys;
import io.towline.node.NetworkReconfigurer;
import io.towline.node.admin.LocalAdminApis;
import io.towline.node.follower.MetadataPublisher;
import io.towline.node.plugin.NodePlugins;
import io.towline.node.security.ClusterSecurity;
import io.towline.protocol.extension.BuildId;
import io.towline.raft.RaftNode;
import io.towline.raft.driver.RaftDriver;
import io.towline.server.http.HttpAddressCheck;
import io.towline.server.inspect.ConversionCheck;
import io.towline.server.inspect.StoredTlsSettings;
import io.towline.server.logging.LogbackLevels;
import io.towline.server.setup.NodeDirectories;
import io.towline.server.setup.SettingCatalog;
import io.towline.server.status.NodeComponents;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.LocalDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import javax.management.MBeanServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The components of one process, started and stopped in dependency order. */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private final NodeDirectories directories;
  private final Network network;
  private final NodePlugins plugins;
  private final RaftNode raft;
  private final MetadataPublisher publisher;
  private final @Nullable ControllerServer controller;
  private final @Nullable BrokerServer broker;
  private final Monitoring monitoring;

  /** Opens the directories and checks the configuration. It binds no port and sends nothing. */
  public Node(Config config) throws IOException {
    this(config, ManagementFactory::getPlatformMBeanServer);
  }

  /**
   * Nodes that share a process each need their own {@code beanServer}, as their MBean names are
   * equal.
   */
  public Node(Config config, Supplier<MBeanServer> beanServer) throws IOException {
    List<String> ignoredKeys = SettingCatalog.validate(config);
    if (!ignoredKeys.isEmpty()) {
      LOG.warn(
          "These keys of {} have no effect in Towline{}: {}",
          config.source(),
          NodePlugins.hasAny(config) ? ", unless a plug-in reads them" : "",
          String.join(", ", ignoredKeys));
    }
    Set<Role> roles = config.get(NodeSettings.PROCESS_ROLES);
    NodePlugins.checkClasses(config);
    var security = new ClusterSecurity(config);
    network = new NettyNetwork(StoredTlsSettings.selectQuorumStores(config), security);
    directories = new NodeDirectories(config);
    Broker predecessor = null;
    if (!NodeDirectories.listStockDirectories(config).isEmpty()) {
      HttpAddressCheck.requireFreeAddress(config);
      // A conversion would discard what stock knows about the remote segments of a tiered topic.
      predecessor =
          ConversionCheck.requireAdmission(config, directories.getMetadataIdentity().clusterId());
    } else if (!roles.contains(Role.BROKER)) {
      ConversionCheck.requireControllerAdmission(
          config, directories.getMetadataIdentity().clusterId());
    }
    Config brokerConfig =
        roles.contains(Role.BROKER)
            ? InheritedTimestampLimit.applyDefault(LocalDisk.INSTANCE, config, predecessor)
            : config;
    MetaProperties identity = directories.getMetadataIdentity();
    LOG.info(
        "Starting node {} of cluster {} as {}, build {}",
        identity.nodeId(),
        identity.clusterId(),
        new TreeSet<>(roles),
        BuildId.CURRENT);
    plugins = NodePlugins.start(config, identity.clusterId());
    Authorizer authorizer = requireNonNullElse(plugins.findAuthorizer(), security.getAuthorizer());
    raft = RaftDriver.open(config, identity, network);
    publisher = new MetadataPublisher(config, raft);
    // First, so that no other listener acts on metadata whose ACLs are not in force yet.
    publisher.addListener(security);
    publisher.addListener(plugins);
    publisher.addListener(new NetworkReconfigurer(config, network));
    publisher.addListener(new IgnoredDynamicKeys(identity.nodeId()));
    if (roles.contains(Role.CONTROLLER)) {
      publisher.addListener(new BootstrapCleaner(raft));
    }
    var adminApis =
        new LocalAdminApis(
            brokerConfig,
            SettingCatalog.getSettings(),
            new LogbackLevels(),
            publisher::getLatestUpdate);
    adminApis.getStatusValues().addClock(identity.nodeId(), System::currentTimeMillis);
    controller =
        roles.contains(Role.CONTROLLER)
            ? new ControllerServer(
                config, identity, network, raft, publisher, authorizer, plugins, adminApis)
            : null;
    broker =
        roles.contains(Role.BROKER)
            ? new BrokerServer(
                brokerConfig,
                directories.getLogIdentities(),
                network,
                raft,
                publisher,
                authorizer,
                plugins.findQuotaCallback(),
                adminApis)
            : null;
    monitoring =
        new Monitoring(
            config,
            new NodeComponents(identity, network, raft, publisher, controller, broker),
            adminApis.getStatusValues(),
            plugins,
            beanServer);
  }

  /** Binds the listeners and joins the cluster. A broker returns once it serves clients. */
  public void start() throws IOException, InterruptedException {
    if (controller != null) {
      controller.start();
    }
    raft.start(publisher);
    monitoring.start();
    if (broker != null) {
      broker.start();
    }
    LOG.info("Started");
  }

  /** Moves partition and quorum leadership to other nodes, then stops. */
  @Override
  public void close() throws IOException {
    LOG.info("Stopping");
    if (broker != null) {
      broker.close();
    }
    if (controller != null) {
      controller.waitForDeferredElections();
    }
    monitoring.close();
    raft.close();
    // The last replayed records decide the controller's unfinished requests.
    publisher.close();
    if (controller != null) {
      controller.close();
    }
    network.close();
    plugins.close();
    directories.close();
    LOG.info("Stopped");
  }
}
