/** Messages, metadata records, record batches and error codes. */
@NullMarked
package io.towline.protocol;

import org.jspecify.annotations.NullMarked;
