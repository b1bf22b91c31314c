/**
 * What the group and transaction coordinators share in a broker: their logs, their thread and their
 * discovery.
 */
@NullMarked
package io.towline.broker.coordinator;

import org.jspecify.annotations.NullMarked;
