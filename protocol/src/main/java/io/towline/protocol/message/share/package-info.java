/** The messages of share groups (KIP-932) and of their state. */
@NullMarked
package io.towline.protocol.message.share;

import org.jspecify.annotations.NullMarked;
