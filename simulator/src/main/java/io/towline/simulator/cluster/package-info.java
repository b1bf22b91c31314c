/** A whole cluster: the production controller and data plane on top of the simulated quorum. */
@NullMarked
package io.towline.simulator.cluster;

import org.jspecify.annotations.NullMarked;
