/** Messages that run and inspect producers' transactions. */
@NullMarked
package io.towline.protocol.message.transaction;

import org.jspecify.annotations.NullMarked;
