/** Tiered storage (KIP-405). See docs/design/tiered-storage.md. */
@NullMarked
package io.towline.broker.tiered;

import org.jspecify.annotations.NullMarked;
