/** SASL PLAIN and SCRAM, for servers and clients. */
@NullMarked
package io.towline.network.sasl;

import org.jspecify.annotations.NullMarked;
