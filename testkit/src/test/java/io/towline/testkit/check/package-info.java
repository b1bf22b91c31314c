/** Shows that each check accepts a valid history and rejects an invalid one. */
@NullMarked
package io.towline.testkit.check;

import org.jspecify.annotations.NullMarked;
