package io.towline.server.http;

import io.towline.server.metrics.NodeMetrics;
import io.towline.server.metrics.QuorumHistory;
import io.towline.server.status.HealthTracker;
import io.towline.server.status.LoadMonitor;
import io.towline.server.status.NodeComponents;

/**
 * What the HTTP endpoints read.
 *
 * @param showsNames whether they may name topics, groups and clients
 */
public record ReportSources(
    NodeComponents node,
    NodeMetrics metrics,
    QuorumHistory history,
    HealthTracker health,
    LoadMonitor load,
    boolean showsNames) {}
