/** Log format, levels and rate limits. */
@NullMarked
package io.towline.server.logging;

import org.jspecify.annotations.NullMarked;
