/** Measures the storage module alone, on a real disk. */
@NullMarked
package io.towline.bench.storage;

import org.jspecify.annotations.NullMarked;
