/** The roles of a replica and the transitions between them. */
@NullMarked
package io.towline.raft.core.state;

import org.jspecify.annotations.NullMarked;
