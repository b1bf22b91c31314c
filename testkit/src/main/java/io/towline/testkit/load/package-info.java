/** Clients that load a running cluster and record a history. They need only its addresses. */
@NullMarked
package io.towline.testkit.load;

import org.jspecify.annotations.NullMarked;
