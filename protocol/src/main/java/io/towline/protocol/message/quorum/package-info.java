/** Messages of the metadata quorum: elections, snapshots and voter changes. */
@NullMarked
package io.towline.protocol.message.quorum;

import org.jspecify.annotations.NullMarked;
