/** Messages with which clients discover brokers and partitions. */
@NullMarked
package io.towline.protocol.message.client;

import org.jspecify.annotations.NullMarked;
