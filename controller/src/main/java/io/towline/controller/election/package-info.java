/** The next state of one partition as a pure function of its state, an event and the brokers. */
@NullMarked
package io.towline.controller.election;

import org.jspecify.annotations.NullMarked;
