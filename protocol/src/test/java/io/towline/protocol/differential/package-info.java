/** Comparisons of the codecs with stock's. */
@NullMarked
package io.towline.protocol.differential;

import org.jspecify.annotations.NullMarked;
