/** Faults on the processes, links and disks of a cluster on one machine. */
@NullMarked
package io.towline.testkit.fault;

import org.jspecify.annotations.NullMarked;
