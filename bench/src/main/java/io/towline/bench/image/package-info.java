/** Measures record replay and snapshot load, without network or disk. */
@NullMarked
package io.towline.bench.image;

import org.jspecify.annotations.NullMarked;
