/** TLS contexts from key stores, and principals from certificates. */
@NullMarked
package io.towline.network.tls;

import org.jspecify.annotations.NullMarked;
