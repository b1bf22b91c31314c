/** Tests that one client or request cannot stop a node. */
@NullMarked
package io.towline.systemtests.overload;

import org.jspecify.annotations.NullMarked;
