/** Setting definitions and properties files. */
@NullMarked
package io.towline.config;

import org.jspecify.annotations.NullMarked;
