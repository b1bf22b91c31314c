/** Segments: their state in memory, their indexes, and how their files are loaded and written. */
@NullMarked
package io.towline.storage.segment;

import org.jspecify.annotations.NullMarked;
