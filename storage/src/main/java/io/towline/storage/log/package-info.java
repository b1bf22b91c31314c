/** The segmented log, and the store that makes many logs durable through one write-ahead log. */
@NullMarked
package io.towline.storage.log;

import org.jspecify.annotations.NullMarked;
