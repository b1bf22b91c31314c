/** A node's settings and directories, which the server and the commands both check. */
@NullMarked
package io.towline.server.setup;

import org.jspecify.annotations.NullMarked;
