/** Immutable values that the consensus core shares with other threads. */
@NullMarked
package io.towline.raft.core.model;

import org.jspecify.annotations.NullMarked;
