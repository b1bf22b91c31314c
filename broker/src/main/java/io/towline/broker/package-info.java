/** Partitions, replication and client APIs. */
@NullMarked
package io.towline.broker;

import org.jspecify.annotations.NullMarked;
