/** Random faults for a simulated quorum. */
@NullMarked
package io.towline.simulator.fault;

import org.jspecify.annotations.NullMarked;
