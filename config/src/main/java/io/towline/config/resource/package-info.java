/** The division of a process's memory and file descriptors among their owners. */
@NullMarked
package io.towline.config.resource;

import org.jspecify.annotations.NullMarked;
