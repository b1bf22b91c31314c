/** The messages of streams groups (KIP-1071). */
@NullMarked
package io.towline.protocol.message.streams;

import org.jspecify.annotations.NullMarked;
