/**
 * Runs an operator's authorizer ahead of each request's handler. See
 * journal/decisions/platform/plug-ins.md.
 */
@NullMarked
package io.towline.plugins.authorization;

import org.jspecify.annotations.NullMarked;
