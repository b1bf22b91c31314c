/** {@code towline format}: prepares a node's directories. */
@NullMarked
package io.towline.server.format;

import org.jspecify.annotations.NullMarked;
