/**
 * The active controller's deterministic state machine: queues, pending state and commit tracking.
 */
@NullMarked
package io.towline.controller.engine;

import org.jspecify.annotations.NullMarked;
