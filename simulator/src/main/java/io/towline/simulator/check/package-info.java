/** Safety checks that run after every step of a simulation. */
@NullMarked
package io.towline.simulator.check;

import org.jspecify.annotations.NullMarked;
