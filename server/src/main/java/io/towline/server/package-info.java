/** Wiring, metrics, HTTP status and the command line. */
@NullMarked
package io.towline.server;

import org.jspecify.annotations.NullMarked;
