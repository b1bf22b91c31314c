/** Measures what heavy clients cost the others, and whether a node's memory grows over time. */
@NullMarked
package io.towline.bench.overload;

import org.jspecify.annotations.NullMarked;
