/** Classic groups, whose members rebalance together and whose leader member assigns. */
@NullMarked
package io.towline.coordinator.classic;

import org.jspecify.annotations.NullMarked;
