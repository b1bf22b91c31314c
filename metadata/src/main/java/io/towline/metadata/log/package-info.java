/** Metadata records in record batches: framing, version selection and snapshot contents. */
@NullMarked
package io.towline.metadata.log;

import org.jspecify.annotations.NullMarked;
