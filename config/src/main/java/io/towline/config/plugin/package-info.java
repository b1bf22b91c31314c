/** Loads operators' plug-ins, and runs them where they cannot block a node. */
@NullMarked
package io.towline.config.plugin;

import org.jspecify.annotations.NullMarked;
