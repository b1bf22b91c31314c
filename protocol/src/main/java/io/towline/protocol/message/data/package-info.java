/** Messages that write, inspect and move the data of partitions. */
@NullMarked
package io.towline.protocol.message.data;

import org.jspecify.annotations.NullMarked;
