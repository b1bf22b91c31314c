/** Tests that the simulator detects planted bugs. */
@NullMarked
package io.towline.simulator.mutation;

import org.jspecify.annotations.NullMarked;
