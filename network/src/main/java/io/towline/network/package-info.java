/** Server, client, framing, TLS and SASL. */
@NullMarked
package io.towline.network;

import org.jspecify.annotations.NullMarked;
