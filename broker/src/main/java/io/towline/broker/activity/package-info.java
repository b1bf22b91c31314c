/** What a broker reports to operators: its busiest partitions and clients, copies and group lag. */
@NullMarked
package io.towline.broker.activity;

import org.jspecify.annotations.NullMarked;
