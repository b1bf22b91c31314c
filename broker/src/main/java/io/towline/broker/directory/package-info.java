/** A broker's log directories: where each replica is stored, and what happens when one fails. */
@NullMarked
package io.towline.broker.directory;

import org.jspecify.annotations.NullMarked;
