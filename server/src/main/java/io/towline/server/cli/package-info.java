/** The {@code towline} command line. */
@NullMarked
package io.towline.server.cli;

import org.jspecify.annotations.NullMarked;
