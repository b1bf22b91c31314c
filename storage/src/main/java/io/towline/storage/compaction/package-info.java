/** The removal of obsolete records: compaction and retention. */
@NullMarked
package io.towline.storage.compaction;

import org.jspecify.annotations.NullMarked;
