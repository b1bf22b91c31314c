/** Messages between clients and a group coordinator. */
@NullMarked
package io.towline.protocol.message.group;

import org.jspecify.annotations.NullMarked;
