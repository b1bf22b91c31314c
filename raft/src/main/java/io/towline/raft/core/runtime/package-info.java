/** The core's side of its host: time, pending disk tasks and pending requests. */
@NullMarked
package io.towline.raft.core.runtime;

import org.jspecify.annotations.NullMarked;
