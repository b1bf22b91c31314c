/** Commands that inspect a quorum or its files. They change nothing and take no lock. */
@NullMarked
package io.towline.server.inspect;

import org.jspecify.annotations.NullMarked;
