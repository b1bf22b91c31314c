/** Replication: serving and sending Fetch and FetchSnapshot. */
@NullMarked
package io.towline.raft.core.fetch;

import org.jspecify.annotations.NullMarked;
