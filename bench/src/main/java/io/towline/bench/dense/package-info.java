/** One broker with many replicas, connections and segments. */
@NullMarked
package io.towline.bench.dense;

import org.jspecify.annotations.NullMarked;
