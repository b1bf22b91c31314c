/**
 * Share partitions at their leader: sessions, acquisition locks, acknowledgements and dead letters.
 */
@NullMarked
package io.towline.broker.share;

import org.jspecify.annotations.NullMarked;
