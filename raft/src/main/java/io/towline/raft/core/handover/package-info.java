/** Moves the leadership away from a leader that delays the cluster. */
@NullMarked
package io.towline.raft.core.handover;

import org.jspecify.annotations.NullMarked;
