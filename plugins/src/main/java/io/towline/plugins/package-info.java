/** Adapts the public plug-in interfaces of Apache Kafka to Towline's own. */
@NullMarked
package io.towline.plugins;

import org.jspecify.annotations.NullMarked;
