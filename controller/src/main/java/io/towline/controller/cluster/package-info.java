/** Registration, liveness and shutdown of brokers, and registration of controllers. */
@NullMarked
package io.towline.controller.cluster;

import org.jspecify.annotations.NullMarked;
