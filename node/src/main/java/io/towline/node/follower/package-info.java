/** Replays the committed metadata log, publishes images and writes snapshots. */
@NullMarked
package io.towline.node.follower;

import org.jspecify.annotations.NullMarked;
