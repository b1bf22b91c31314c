/** Log segments, snapshots, checkpoints and recovery. */
@NullMarked
package io.towline.storage;

import org.jspecify.annotations.NullMarked;
