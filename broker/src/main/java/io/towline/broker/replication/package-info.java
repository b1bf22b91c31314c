/**
 * Copying partitions from their leaders, and changing in-sync replica sets through the controller.
 */
@NullMarked
package io.towline.broker.replication;

import org.jspecify.annotations.NullMarked;
