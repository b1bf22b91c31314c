/** The members and assignments of share groups (KIP-932), in the group coordinator. */
@NullMarked
package io.towline.coordinator.share;

import org.jspecify.annotations.NullMarked;
