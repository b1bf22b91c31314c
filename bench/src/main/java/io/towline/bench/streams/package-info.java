/** The benchmark of streams groups. */
@NullMarked
package io.towline.bench.streams;

import org.jspecify.annotations.NullMarked;
