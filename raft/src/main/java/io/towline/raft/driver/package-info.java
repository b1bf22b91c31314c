/** Runs the consensus core on real threads, sockets and files. */
@NullMarked
package io.towline.raft.driver;

import org.jspecify.annotations.NullMarked;
