/** Control records of the metadata log and its snapshots. */
@NullMarked
package io.towline.protocol.control;

import org.jspecify.annotations.NullMarked;
