/** Listeners and accepted connections. */
@NullMarked
package io.towline.network.transport.server;

import org.jspecify.annotations.NullMarked;
