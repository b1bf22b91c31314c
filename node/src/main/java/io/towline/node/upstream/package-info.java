/** Carries brokers' heartbeats and ISR proposals to the active controller through relays. */
@NullMarked
package io.towline.node.upstream;

import org.jspecify.annotations.NullMarked;
