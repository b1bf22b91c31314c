/** The keys of dynamic configs, their validation, and their effective values. */
@NullMarked
package io.towline.metadata.config;

import org.jspecify.annotations.NullMarked;
