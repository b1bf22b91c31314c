/** Outbound connections: dialing, login and calls. */
@NullMarked
package io.towline.network.transport.client;

import org.jspecify.annotations.NullMarked;
