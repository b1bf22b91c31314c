/**
 * Where a node keeps its witnesses: files outside a data directory that record how far it has
 * advanced, so that a restored copy is detected.
 */
@NullMarked
package io.towline.storage.witness;

import org.jspecify.annotations.NullMarked;
