/** Elections, and the beginning and end of a leadership. */
@NullMarked
package io.towline.raft.core.election;

import org.jspecify.annotations.NullMarked;
