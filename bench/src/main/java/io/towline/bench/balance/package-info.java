/** The benchmark of the balancer: {@code bench/balance}. */
@NullMarked
package io.towline.bench.balance;

import org.jspecify.annotations.NullMarked;
