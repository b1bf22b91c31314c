/** The boundary between the consensus core and its host: inputs, effects and disk tasks. */
@NullMarked
package io.towline.raft.core.io;

import org.jspecify.annotations.NullMarked;
