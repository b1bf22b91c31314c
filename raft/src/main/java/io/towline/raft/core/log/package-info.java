/** The replicated log in memory, and its delivery to the state machine. */
@NullMarked
package io.towline.raft.core.log;

import org.jspecify.annotations.NullMarked;
