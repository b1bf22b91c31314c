/** The data benchmark: open-loop producers and consumers that check every record. */
@NullMarked
package io.towline.bench.data;

import org.jspecify.annotations.NullMarked;
