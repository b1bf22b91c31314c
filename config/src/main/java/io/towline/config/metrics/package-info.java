/** Measurements that every module can record. */
@NullMarked
package io.towline.config.metrics;

import org.jspecify.annotations.NullMarked;
