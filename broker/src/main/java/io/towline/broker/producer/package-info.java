/**
 * The producer and transaction state of one partition: how it follows from the log, how it is
 * saved, and which batches are retries. The lock of the owning replica guards it.
 */
@NullMarked
package io.towline.broker.producer;

import org.jspecify.annotations.NullMarked;
