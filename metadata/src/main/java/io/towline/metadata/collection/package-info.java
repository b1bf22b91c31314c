/** Immutable collections whose versions share structure, so that a change costs O(log n). */
@NullMarked
package io.towline.metadata.collection;

import org.jspecify.annotations.NullMarked;
