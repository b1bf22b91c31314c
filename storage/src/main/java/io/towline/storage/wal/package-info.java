/** The write-ahead log, which makes the changes of many logs durable with one sync. */
@NullMarked
package io.towline.storage.wal;

import org.jspecify.annotations.NullMarked;
