/** Protection against a voter whose disk is old, empty or damaged. */
@NullMarked
package io.towline.raft.core.recovery;

import org.jspecify.annotations.NullMarked;
