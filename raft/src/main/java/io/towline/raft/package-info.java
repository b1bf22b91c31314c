/** Consensus state machine and its driver. */
@NullMarked
package io.towline.raft;

import org.jspecify.annotations.NullMarked;
