/** The requests to and from share coordinators. */
@NullMarked
package io.towline.broker.sharestate;

import org.jspecify.annotations.NullMarked;
