/** Record batches and their compression. */
@NullMarked
package io.towline.protocol.record;

import org.jspecify.annotations.NullMarked;
