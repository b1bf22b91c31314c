/** Streams groups (KIP-1071): topologies, internal topics, and the assignment of tasks. */
@NullMarked
package io.towline.coordinator.streams;

import org.jspecify.annotations.NullMarked;
