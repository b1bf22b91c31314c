/** Configs, ACLs, quotas, credentials and features. */
@NullMarked
package io.towline.protocol.message.admin;

import org.jspecify.annotations.NullMarked;
