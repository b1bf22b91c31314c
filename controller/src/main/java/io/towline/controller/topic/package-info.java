/** Creation, growth and deletion of topics, and the placement of their replicas. */
@NullMarked
package io.towline.controller.topic;

import org.jspecify.annotations.NullMarked;
