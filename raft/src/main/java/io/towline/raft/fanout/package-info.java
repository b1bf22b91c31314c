/** Answers observers from the published view, on threads that the voters never wait for. */
@NullMarked
package io.towline.raft.fanout;

import org.jspecify.annotations.NullMarked;
