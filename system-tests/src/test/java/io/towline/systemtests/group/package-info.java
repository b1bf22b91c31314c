/** Consumer groups on real clusters, with unmodified clients and tools. */
@NullMarked
package io.towline.systemtests.group;

import org.jspecify.annotations.NullMarked;
