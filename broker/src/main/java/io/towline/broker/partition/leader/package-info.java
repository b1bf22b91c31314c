/**
 * What a replica does as the leader: it appends, maintains the ISR, and confirms its leadership.
 */
@NullMarked
package io.towline.broker.partition.leader;

import org.jspecify.annotations.NullMarked;
