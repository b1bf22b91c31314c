/** Starts a node's plug-ins, and adapts its policies, quota callback and metrics reporters. */
@NullMarked
package io.towline.plugins.node;

import org.jspecify.annotations.NullMarked;
