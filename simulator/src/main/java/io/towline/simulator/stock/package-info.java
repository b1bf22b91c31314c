/**
 * A model of Apache Kafka's voter and observer. It differs from Towline where stock does: fixed
 * timers, stock's rules for granting, no recovery, and a halt on each message that is fatal to
 * stock.
 */
@NullMarked
package io.towline.simulator.stock;

import org.jspecify.annotations.NullMarked;
