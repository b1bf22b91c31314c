/** The file interface behind which all storage code runs, and its local implementation. */
@NullMarked
package io.towline.storage.disk;

import org.jspecify.annotations.NullMarked;
