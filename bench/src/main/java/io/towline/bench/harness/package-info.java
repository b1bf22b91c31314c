/** What the load generators share: workload files, process usage and the comparison table. */
@NullMarked
package io.towline.bench.harness;

import org.jspecify.annotations.NullMarked;
