/** Load generators and benchmarks. */
@NullMarked
package io.towline.bench;

import org.jspecify.annotations.NullMarked;
