/** Deterministic simulation of the production state machines. */
@NullMarked
package io.towline.simulator;

import org.jspecify.annotations.NullMarked;
