/** Tests of settings, on real processes and against stock's definitions. */
@NullMarked
package io.towline.systemtests.config;

import org.jspecify.annotations.NullMarked;
