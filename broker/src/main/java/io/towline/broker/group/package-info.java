/**
 * Connects the group coordinator to clients and to the partitions of {@code __consumer_offsets}.
 */
@NullMarked
package io.towline.broker.group;

import org.jspecify.annotations.NullMarked;
