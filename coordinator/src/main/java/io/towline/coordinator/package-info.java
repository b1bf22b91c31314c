/** Consumer group coordinator. */
@NullMarked
package io.towline.coordinator;

import org.jspecify.annotations.NullMarked;
