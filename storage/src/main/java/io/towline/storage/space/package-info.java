/** The free space of a data directory, and which writes may use it. */
@NullMarked
package io.towline.storage.space;

import org.jspecify.annotations.NullMarked;
