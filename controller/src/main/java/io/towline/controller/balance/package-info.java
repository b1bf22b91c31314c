/**
 * Decides when replicas and leaderships move, and executes the moves. See docs/design/balancer.md.
 */
@NullMarked
package io.towline.controller.balance;

import org.jspecify.annotations.NullMarked;
