/** The APIs that a broker answers from metadata or forwards to the active controller. */
@NullMarked
package io.towline.broker.admin;

import org.jspecify.annotations.NullMarked;
