/** Tests of TLS, authentication and authorization, on real processes. */
@NullMarked
package io.towline.systemtests.security;

import org.jspecify.annotations.NullMarked;
