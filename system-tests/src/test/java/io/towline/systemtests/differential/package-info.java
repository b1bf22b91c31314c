/** Sends the same random requests to a stock controller and a Towline controller. */
@NullMarked
package io.towline.systemtests.differential;

import org.jspecify.annotations.NullMarked;
