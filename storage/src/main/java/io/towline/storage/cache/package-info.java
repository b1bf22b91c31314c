/** The recent batches and the open files that logs keep in memory. */
@NullMarked
package io.towline.storage.cache;

import org.jspecify.annotations.NullMarked;
