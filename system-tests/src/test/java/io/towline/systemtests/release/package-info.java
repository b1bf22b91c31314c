/** Checks that the data directories of every release open in the current build. */
@NullMarked
package io.towline.systemtests.release;

import org.jspecify.annotations.NullMarked;
