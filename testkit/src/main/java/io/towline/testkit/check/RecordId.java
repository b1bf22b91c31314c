package io.towline.testkit.check;

import io.towline.testkit.history.Event.Consumed;
import io.towline.testkit.history.Event.Produced;

/** What identifies a record in the events of its producer and of every reader. */
record RecordId(int producerId, long sequence, String key, boolean isTombstone) {
  RecordId(Produced record) {
    this(record.producerId(), record.sequence(), record.key(), record.isTombstone());
  }

  RecordId(Consumed record) {
    this(record.producerId(), record.sequence(), record.key(), record.isTombstone());
  }
}
