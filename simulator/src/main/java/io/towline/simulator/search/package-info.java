/** A bounded, exhaustive search of the states of three voters that run the real consensus core. */
@NullMarked
package io.towline.simulator.search;

import org.jspecify.annotations.NullMarked;
