/** A broker's membership of the cluster: registration, heartbeats and metadata application. */
@NullMarked
package io.towline.broker.lifecycle;

import org.jspecify.annotations.NullMarked;
