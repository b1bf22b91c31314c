/** The thread and clocks that a state machine runs on, which the simulator replaces. */
@NullMarked
package io.towline.config.concurrent;

import org.jspecify.annotations.NullMarked;
