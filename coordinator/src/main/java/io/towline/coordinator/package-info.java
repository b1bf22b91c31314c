/** The group coordinator. The transaction coordinator is in {@code transaction}. */
@NullMarked
package io.towline.coordinator;

import org.jspecify.annotations.NullMarked;
