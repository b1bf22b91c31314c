/** Sends admin requests to the active controller, so that each takes effect at most once. */
@NullMarked
package io.towline.broker.forward;

import org.jspecify.annotations.NullMarked;
