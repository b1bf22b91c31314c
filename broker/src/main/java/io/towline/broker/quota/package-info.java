/** Client quotas on bytes, request time and new connections. */
@NullMarked
package io.towline.broker.quota;

import org.jspecify.annotations.NullMarked;
