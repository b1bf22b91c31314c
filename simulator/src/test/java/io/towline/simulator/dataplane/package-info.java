/** Scripted tests of the brokers' data plane on simulated time and disks. */
@NullMarked
package io.towline.simulator.dataplane;

import org.jspecify.annotations.NullMarked;
