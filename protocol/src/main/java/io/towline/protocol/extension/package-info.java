/**
 * What Towline nodes tell each other in the fields of stock's messages. Only these classes encode
 * or decode such a field. docs/reference/peer-signals.md lists the signals.
 */
@NullMarked
package io.towline.protocol.extension;

import org.jspecify.annotations.NullMarked;
