/** Measures the size and the write rate of every replica through DescribeLogDirs. */
@NullMarked
package io.towline.controller.balance.load;

import org.jspecify.annotations.NullMarked;
