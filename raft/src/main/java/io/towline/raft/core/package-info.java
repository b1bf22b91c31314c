/** Consensus as a pure state machine: no thread, clock, socket or file. */
@NullMarked
package io.towline.raft.core;

import org.jspecify.annotations.NullMarked;
