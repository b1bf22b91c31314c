/** The requests with which a follower learns what a stock leader omits from its Fetch responses. */
@NullMarked
package io.towline.broker.replication.stock;

import org.jspecify.annotations.NullMarked;
