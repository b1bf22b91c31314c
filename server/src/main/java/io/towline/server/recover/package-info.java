/** Offline recovery of a quorum that has lost its majority or its addresses. */
@NullMarked
package io.towline.server.recover;

import org.jspecify.annotations.NullMarked;
