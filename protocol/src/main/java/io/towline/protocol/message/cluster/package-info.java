/** Requests from brokers and controllers to the active controller. */
@NullMarked
package io.towline.protocol.message.cluster;

import org.jspecify.annotations.NullMarked;
