/**
 * Reading from the leaders on this broker: Fetch with sessions and long polls, and offset lookups.
 */
@NullMarked
package io.towline.broker.fetch;

import org.jspecify.annotations.NullMarked;
