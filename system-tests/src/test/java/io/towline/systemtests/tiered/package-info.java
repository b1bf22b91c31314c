/** Tiered storage on real processes. */
@NullMarked
package io.towline.systemtests.tiered;

import org.jspecify.annotations.NullMarked;
