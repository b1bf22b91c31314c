/** {@code towline demo}: shipment events through a controller failure and a broker failure. */
@NullMarked
package io.towline.server.demo;

import org.jspecify.annotations.NullMarked;
