/** Replaces stock brokers with Towline brokers, and back. */
@NullMarked
package io.towline.systemtests.swap;

import org.jspecify.annotations.NullMarked;
