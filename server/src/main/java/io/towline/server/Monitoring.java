package io.towline.server;

import io.towline.config.Config;
import io.towline.config.NodeSettings.Role;
import io.towline.node.admin.StatusValues;
import io.towline.node.plugin.NodePlugins;
import io.towline.protocol.extension.StatusKeys;
import io.towline.raft.MonotonicClock;
import io.towline.server.client.ToolClient;
import io.towline.server.http.HttpEndpoints;
import io.towline.server.http.HttpSettings;
import io.towline.server.http.PageAddress;
import io.towline.server.http.ReportSources;
import io.towline.server.metrics.MBeanExporter;
import io.towline.server.metrics.NodeMetrics;
import io.towline.server.metrics.QuorumHistory;
import io.towline.server.status.BackgroundValue;
import io.towline.server.status.ClusterObservation;
import io.towline.server.status.HealthTracker;
import io.towline.server.status.LeaderFindings;
import io.towline.server.status.LoadMonitor;
import io.towline.server.status.NodeComponents;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.management.JMException;
import javax.management.MBeanServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's HTTP endpoints and MBeans. */
final class Monitoring implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Monitoring.class);

  /** The MBean server takes about 100 ms to load, so it starts after the node has. */
  private static final int FIRST_UPDATE_DELAY_S = 1;

  private static final int UPDATE_INTERVAL_S = 5;

  private final Config config;
  private final NodeComponents node;
  private final NodePlugins plugins;
  private final QuorumHistory history = new QuorumHistory(System::nanoTime);
  private final HealthTracker health;
  private final LoadMonitor load;
  private final NodeMetrics metrics;
  private final MBeanExporter beans;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("metrics").factory());
  private volatile @Nullable HttpEndpoints http;

  Monitoring(
      Config config,
      NodeComponents node,
      StatusValues statusValues,
      NodePlugins plugins,
      Supplier<MBeanServer> beanServer) {
    this.config = config;
    this.node = node;
    this.plugins = plugins;
    health = new HealthTracker(config);
    load = new LoadMonitor(node, statusValues);
    metrics = new NodeMetrics(config, node, history, health, HttpSettings.showsTopics(config));
    beans = new MBeanExporter(metrics, beanServer);
    node.raft().setLatencyListener(history);
    if (node.controller() != null) {
      var findings =
          new BackgroundValue<>(
              this::readFindings, Thread::startVirtualThread, MonotonicClock::getMs);
      statusValues.addValue(
          node.identity().nodeId(),
          StatusKeys.LEADER_FINDINGS,
          () -> findings.refreshValue().map(LeaderFindings::encode).orElse(""));
    }
  }

  void start() {
    config.get(HttpSettings.LISTENER).ifPresent(this::startHttp);
    var _ =
        timer.scheduleWithFixedDelay(
            this::updateMetrics, FIRST_UPDATE_DELAY_S, UPDATE_INTERVAL_S, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    timer.shutdownNow();
    HttpEndpoints endpoints = http;
    if (endpoints != null) {
      endpoints.close();
    }
  }

  private Optional<LeaderFindings> readFindings() {
    try {
      return ClusterObservation.observeCluster(
              node, health.computeHealth(node.publisher().getImage()), load, _ -> null)
          .createFindings();
    } catch (CompletionException e) {
      LOG.debug("The Raft thread does not answer", e);
      return Optional.empty();
    }
  }

  private void startHttp(InetSocketAddress address) {
    try {
      http =
          new HttpEndpoints(
              address,
              new ReportSources(
                  node, metrics, history, health, load, HttpSettings.showsTopics(config)));
      Role role = node.broker() != null ? Role.BROKER : Role.CONTROLLER;
      node.network().listeners().getAdvertised(role).stream()
          .findFirst()
          .ifPresent(
              endpoint -> load.setPageAddress(PageAddress.chooseAddress(address, endpoint.host())));
      LOG.info("Status page at http://{}/", ToolClient.formatAddress(address));
    } catch (IOException e) {
      if (config.isSet(HttpSettings.LISTENER)) {
        throw config.createError(HttpSettings.LISTENER, "cannot listen: " + e.getMessage());
      }
      // A stock properties file must keep working where several nodes share a machine.
      LOG.warn(
          "No HTTP endpoints: {} is unavailable ({}). Set {}.",
          ToolClient.formatAddress(address),
          e.getMessage(),
          HttpSettings.LISTENER.name());
    }
  }

  private void updateMetrics() {
    history.startInterval();
    try {
      health.releaseIfIdle();
      load.takeSample();
      beans.updateRegistrations();
      plugins.publishMetrics(metrics.getSamples().getBeans());
    } catch (JMException | RuntimeException e) {
      LOG.warn("Cannot update the metrics", e);
    }
  }
}
