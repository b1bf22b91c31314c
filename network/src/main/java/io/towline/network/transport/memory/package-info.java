/** The limits on the count and memory of connections. */
@NullMarked
package io.towline.network.transport.memory;

import org.jspecify.annotations.NullMarked;
