/** Administration of topics, leaders and replica assignments. */
@NullMarked
package io.towline.protocol.message.topic;

import org.jspecify.annotations.NullMarked;
