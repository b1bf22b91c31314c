/** An in-memory file system that can crash, lose writes and fail like a real one. */
@NullMarked
package io.towline.simulator.disk;

import org.jspecify.annotations.NullMarked;
