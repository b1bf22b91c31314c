/** Recognition of client libraries, and the behaviors for which the broker makes allowances. */
@NullMarked
package io.towline.broker.client;

import org.jspecify.annotations.NullMarked;
