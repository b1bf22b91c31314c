/** Times metadata changes on real brokers under producers. */
@NullMarked
package io.towline.bench.fleet;

import org.jspecify.annotations.NullMarked;
