/** Decides whether this broker's metadata is current. */
@NullMarked
package io.towline.broker.metadata;

import org.jspecify.annotations.NullMarked;
