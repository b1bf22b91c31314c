/** Times the controller thread alone, without network, disk or quorum. */
@NullMarked
package io.towline.bench.controller;

import org.jspecify.annotations.NullMarked;
