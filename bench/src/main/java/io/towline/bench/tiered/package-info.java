/** Measures reads from tiered storage, and moves of tiered partitions. */
@NullMarked
package io.towline.bench.tiered;

import org.jspecify.annotations.NullMarked;
