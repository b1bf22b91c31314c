/**
 * The share coordinator, which stores the state of share partitions in {@code __share_group_state}.
 */
@NullMarked
package io.towline.coordinator.sharestate;

import org.jspecify.annotations.NullMarked;
