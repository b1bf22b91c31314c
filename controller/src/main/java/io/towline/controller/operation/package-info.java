/** The contract between the controller engine and the code that turns requests into records. */
@NullMarked
package io.towline.controller.operation;

import org.jspecify.annotations.NullMarked;
