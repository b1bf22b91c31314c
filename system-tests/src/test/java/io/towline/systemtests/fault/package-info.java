/** Tests of the guarantees under faults, on real processes. */
@NullMarked
package io.towline.systemtests.fault;

import org.jspecify.annotations.NullMarked;
