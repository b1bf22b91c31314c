/** The records of the metadata log. */
@NullMarked
package io.towline.protocol.metadata;

import org.jspecify.annotations.NullMarked;
