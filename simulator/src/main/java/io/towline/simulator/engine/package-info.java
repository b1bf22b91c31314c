/** Simulated time, machines, processes and network, independent of what runs on them. */
@NullMarked
package io.towline.simulator.engine;

import org.jspecify.annotations.NullMarked;
