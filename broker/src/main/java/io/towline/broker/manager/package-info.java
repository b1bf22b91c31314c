/** Assembles the data plane, drives it from the metadata log, and connects it to the network. */
@NullMarked
package io.towline.broker.manager;

import org.jspecify.annotations.NullMarked;
