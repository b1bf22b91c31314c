/** The run from which the JVM records its ahead-of-time cache. */
@NullMarked
package io.towline.server.training;

import org.jspecify.annotations.NullMarked;
