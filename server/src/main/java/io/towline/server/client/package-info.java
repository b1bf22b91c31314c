/** Blocking clients for the command-line tools. They work with Towline and stock nodes. */
@NullMarked
package io.towline.server.client;

import org.jspecify.annotations.NullMarked;
