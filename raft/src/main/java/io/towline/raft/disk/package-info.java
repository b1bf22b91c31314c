/** The files of a metadata directory, in stock's layout, and the witness outside it. */
@NullMarked
package io.towline.raft.disk;

import org.jspecify.annotations.NullMarked;
