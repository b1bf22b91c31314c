/** Record batches as a log stores them. */
@NullMarked
package io.towline.storage.batch;

import org.jspecify.annotations.NullMarked;
