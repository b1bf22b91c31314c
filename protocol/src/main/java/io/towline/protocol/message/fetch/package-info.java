/** The Fetch API, which consumers, partition replicas and the metadata quorum share. */
@NullMarked
package io.towline.protocol.message.fetch;

import org.jspecify.annotations.NullMarked;
