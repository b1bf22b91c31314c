/** Compares how long a leader's followers and its own disk take to make records durable. */
@NullMarked
package io.towline.broker.latency;

import org.jspecify.annotations.NullMarked;
