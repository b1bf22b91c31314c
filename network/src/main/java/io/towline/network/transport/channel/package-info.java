/** Frames, socket options and version negotiation, which both ends of a connection use. */
@NullMarked
package io.towline.network.transport.channel;

import org.jspecify.annotations.NullMarked;
