/** Formats figures and tables for a terminal. */
@NullMarked
package io.towline.server.text;

import org.jspecify.annotations.NullMarked;
