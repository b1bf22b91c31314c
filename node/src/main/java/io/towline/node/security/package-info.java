/** Authorization and credentials from the cluster's metadata. */
@NullMarked
package io.towline.node.security;

import org.jspecify.annotations.NullMarked;
