/** Process launcher and history checkers. */
@NullMarked
package io.towline.testkit;

import org.jspecify.annotations.NullMarked;
