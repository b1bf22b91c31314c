/** The contract of a remote store, and stock's formats of the segments in it (KIP-405). */
@NullMarked
package io.towline.storage.remote;

import org.jspecify.annotations.NullMarked;
