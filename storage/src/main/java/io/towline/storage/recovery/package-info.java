/** The recovery of a data directory at start-up, and the repair of damaged segments. */
@NullMarked
package io.towline.storage.recovery;

import org.jspecify.annotations.NullMarked;
