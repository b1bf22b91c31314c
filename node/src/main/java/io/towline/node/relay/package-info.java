/**
 * The relay tree, over which Towline brokers get the metadata log from nodes other than the leader.
 */
@NullMarked
package io.towline.node.relay;

import org.jspecify.annotations.NullMarked;
