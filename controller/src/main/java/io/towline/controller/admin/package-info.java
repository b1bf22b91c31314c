/** Changes to configs, ACLs, quotas, credentials and features. */
@NullMarked
package io.towline.controller.admin;

import org.jspecify.annotations.NullMarked;
