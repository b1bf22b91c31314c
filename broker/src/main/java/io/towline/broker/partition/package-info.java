/**
 * The replicas on this broker: their roles, high watermarks and producer state. Nothing here owns a
 * thread, a socket or a clock.
 */
@NullMarked
package io.towline.broker.partition;

import org.jspecify.annotations.NullMarked;
