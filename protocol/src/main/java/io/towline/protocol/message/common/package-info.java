/** Messages that every listener serves: version negotiation, SASL and forwarding. */
@NullMarked
package io.towline.protocol.message.common;

import org.jspecify.annotations.NullMarked;
