/** Metadata image, record replay and snapshot contents. */
@NullMarked
package io.towline.metadata;

import org.jspecify.annotations.NullMarked;
