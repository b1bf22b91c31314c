/** The read-only HTTP endpoints of a node. */
@NullMarked
package io.towline.server.http;

import org.jspecify.annotations.NullMarked;
