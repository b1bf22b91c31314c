/** The segmented log, standalone or as a partition of a store. */
@NullMarked
package io.towline.storage.log;

import org.jspecify.annotations.NullMarked;
