/** Partitions after crashes, restored disks and restored metadata, on real processes. */
@NullMarked
package io.towline.systemtests.replica;

import org.jspecify.annotations.NullMarked;
