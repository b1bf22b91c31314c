/** Share groups with stock's clients and tools, and beside stock brokers. */
@NullMarked
package io.towline.systemtests.share;

import org.jspecify.annotations.NullMarked;
