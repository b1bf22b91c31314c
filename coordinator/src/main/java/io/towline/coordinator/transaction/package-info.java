/** The transaction coordinator: a deterministic state machine without I/O. */
@NullMarked
package io.towline.coordinator.transaction;

import org.jspecify.annotations.NullMarked;
