/** Leader election, ISR changes, reassignment and replica directories. */
@NullMarked
package io.towline.controller.partition;

import org.jspecify.annotations.NullMarked;
