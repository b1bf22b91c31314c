/** Metadata versions, feature levels, and the records that start a new cluster. */
@NullMarked
package io.towline.metadata.feature;

import org.jspecify.annotations.NullMarked;
