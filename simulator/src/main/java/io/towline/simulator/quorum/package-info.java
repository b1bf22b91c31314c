/** The production consensus core and metadata directory on simulated machines. */
@NullMarked
package io.towline.simulator.quorum;

import org.jspecify.annotations.NullMarked;
