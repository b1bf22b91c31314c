/** The server and the client on Netty's epoll transport. */
@NullMarked
package io.towline.network.transport;

import org.jspecify.annotations.NullMarked;
