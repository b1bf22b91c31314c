/** The cost of OAUTHBEARER and of plug-ins. */
@NullMarked
package io.towline.bench.security;

import org.jspecify.annotations.NullMarked;
