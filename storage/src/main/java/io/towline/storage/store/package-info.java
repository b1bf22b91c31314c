/** The logs of one data directory, and the threads that maintain them. */
@NullMarked
package io.towline.storage.store;

import org.jspecify.annotations.NullMarked;
