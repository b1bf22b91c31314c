/** What a node asks of operators' plug-ins, which the {@code plugins} module implements. */
@NullMarked
package io.towline.node.plugin;

import org.jspecify.annotations.NullMarked;
