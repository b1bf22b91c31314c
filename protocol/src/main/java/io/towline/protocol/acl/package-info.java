/** The vocabulary of access control. */
@NullMarked
package io.towline.protocol.acl;

import org.jspecify.annotations.NullMarked;
