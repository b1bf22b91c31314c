/**
 * The records of {@code __consumer_offsets} and {@code __transaction_state}, in stock Kafka's
 * formats.
 */
@NullMarked
package io.towline.coordinator.record;

import org.jspecify.annotations.NullMarked;
