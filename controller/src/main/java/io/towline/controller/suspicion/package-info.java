/** Detects silent and slow brokers long before their sessions expire, without fencing them. */
@NullMarked
package io.towline.controller.suspicion;

import org.jspecify.annotations.NullMarked;
