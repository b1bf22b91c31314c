/** Tests of brokers, on real processes. */
@NullMarked
package io.towline.systemtests.broker;

import org.jspecify.annotations.NullMarked;
