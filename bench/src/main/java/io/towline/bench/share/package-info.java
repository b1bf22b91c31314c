/** The throughput of a share group. */
@NullMarked
package io.towline.bench.share;

import org.jspecify.annotations.NullMarked;
