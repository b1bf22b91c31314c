/**
 * Passes a data directory between a stock broker and Towline. See
 * journal/decisions/storage/broker-swap.md.
 */
@NullMarked
package io.towline.storage.stock;

import org.jspecify.annotations.NullMarked;
