/**
 * Runs the transaction coordinator in a broker, and connects it with partition leaders and clients.
 */
@NullMarked
package io.towline.broker.transaction;

import org.jspecify.annotations.NullMarked;
