/** Clients that exhaust a node's memory, file descriptors or event loops. */
@NullMarked
package io.towline.testkit.overload;

import org.jspecify.annotations.NullMarked;
