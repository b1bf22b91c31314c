/** Tests with real processes, real clients and stock peers. */
@NullMarked
package io.towline.systemtests;

import org.jspecify.annotations.NullMarked;
