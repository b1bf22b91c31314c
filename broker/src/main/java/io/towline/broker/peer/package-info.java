/** Sends requests other than replica fetches to other brokers. */
@NullMarked
package io.towline.broker.peer;

import org.jspecify.annotations.NullMarked;
