/** Checks of a recorded history against the guarantees. They use no code of the product. */
@NullMarked
package io.towline.testkit.check;

import org.jspecify.annotations.NullMarked;
