/** Metrics, defined once and exported to Prometheus and under stock's MBean names. */
@NullMarked
package io.towline.server.metrics;

import org.jspecify.annotations.NullMarked;
