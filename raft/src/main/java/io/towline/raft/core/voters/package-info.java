/** Membership: describing and changing the voter set. */
@NullMarked
package io.towline.raft.core.voters;

import org.jspecify.annotations.NullMarked;
