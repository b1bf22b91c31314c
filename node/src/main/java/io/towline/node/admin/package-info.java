/** Admin requests that a controller or a broker answers from its own committed image. */
@NullMarked
package io.towline.node.admin;

import org.jspecify.annotations.NullMarked;
