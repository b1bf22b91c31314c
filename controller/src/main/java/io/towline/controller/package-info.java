/** Turns requests and the metadata image into records. */
@NullMarked
package io.towline.controller;

import org.jspecify.annotations.NullMarked;
