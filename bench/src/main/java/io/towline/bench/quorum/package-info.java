/** A black-box load generator for a controller quorum, with simulated brokers on real sockets. */
@NullMarked
package io.towline.bench.quorum;

import org.jspecify.annotations.NullMarked;
