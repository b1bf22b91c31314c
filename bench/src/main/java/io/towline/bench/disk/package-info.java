/** A file system in memory, for many nodes that store the same bytes. */
@NullMarked
package io.towline.bench.disk;

import org.jspecify.annotations.NullMarked;
