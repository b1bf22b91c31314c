/** Runs operators' SASL callback handlers, login modules and principal builders. */
@NullMarked
package io.towline.plugins.authentication;

import org.jspecify.annotations.NullMarked;
