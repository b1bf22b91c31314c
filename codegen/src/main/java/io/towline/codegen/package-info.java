/** Annotation processor that generates codecs from schema records. */
@NullMarked
package io.towline.codegen;

import org.jspecify.annotations.NullMarked;
