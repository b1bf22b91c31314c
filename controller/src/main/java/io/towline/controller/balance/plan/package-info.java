/** Computes moves as a pure function of the metadata and the measured load. */
@NullMarked
package io.towline.controller.balance.plan;

import org.jspecify.annotations.NullMarked;
