/** Health reports, shared by the command line and the HTTP endpoints. */
@NullMarked
package io.towline.server.status;

import org.jspecify.annotations.NullMarked;
