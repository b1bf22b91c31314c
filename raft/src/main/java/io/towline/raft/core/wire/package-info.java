/** Construction and inspection of quorum messages. */
@NullMarked
package io.towline.raft.core.wire;

import org.jspecify.annotations.NullMarked;
