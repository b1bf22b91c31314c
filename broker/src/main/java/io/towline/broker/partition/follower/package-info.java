/** What a replica does as a follower: it applies its leader's responses to its log. */
@NullMarked
package io.towline.broker.partition.follower;

import org.jspecify.annotations.NullMarked;
