/** How a command reports its failure. */
@NullMarked
package io.towline.server.exit;

import org.jspecify.annotations.NullMarked;
