/** Runs a RemoteStorageManager, and Towline's own two, which stock brokers can load too. */
@NullMarked
package io.towline.plugins.store;

import org.jspecify.annotations.NullMarked;
