/** Elections that compare the replicas' logs, for partitions without an electable replica. */
@NullMarked
package io.towline.controller.comparison;

import org.jspecify.annotations.NullMarked;
