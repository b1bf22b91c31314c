/** A cluster of processes on loopback, for {@code towline up} and {@code towline demo}. */
@NullMarked
package io.towline.server.local;

import org.jspecify.annotations.NullMarked;
