/** Writing to the leaders on this broker: validation, acknowledgement and producer ids. */
@NullMarked
package io.towline.broker.produce;

import org.jspecify.annotations.NullMarked;
