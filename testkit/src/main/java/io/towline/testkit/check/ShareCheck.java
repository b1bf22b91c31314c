package io.towline.testkit.check;

import io.towline.testkit.history.DataTopic;
import io.towline.testkit.history.Event.Consumed;
import io.towline.testkit.history.Event.ShareAcknowledgement;
import io.towline.testkit.history.Event.ShareDelivery;
import io.towline.testkit.history.History;
import java.util.List;
import java.util.Map;

/**
 * Checks the share group of {@link DataTopic#PLAIN}: it skips no record, gets none after a
 * confirmed acknowledgement, and has one holder of each record at a time.
 */
final class ShareCheck {
  private record Position(String partition, long offset) {
    Position(ShareDelivery delivery) {
      this(delivery.partition(), delivery.offset());
    }
  }

  private final Report report;

  /** The history does not name the broker of a delivery, so nothing else proves its kind. */
  private final boolean areAllBrokersStock;

  private ShareCheck(Report report, boolean areAllBrokersStock) {
    this.report = report;
    this.areAllBrokersStock = areAllBrokersStock;
  }

  static void checkHistory(History history, Report report) {
    Map<Position, List<ShareDelivery>> deliveries =
        history.groupEvents(ShareDelivery.class, Position::new);
    if (deliveries.isEmpty()) {
      return;
    }
    Map<Position, List<ShareAcknowledgement>> acknowledgements =
        history.groupEvents(ShareAcknowledgement.class, event -> new Position(event.delivery()));
    var check = new ShareCheck(report, history.getSetup().hasOnlyStockBrokers());
    deliveries.forEach((position, events) ->
        check.checkRecord(events, acknowledgements.getOrDefault(position, List.of())));
    for (Consumed record : history.selectEvents(Consumed.class)) {
      if (record.reader().equals(Consumed.FINAL_READER)
          && DataTopic.forPartition(record.partition()) == DataTopic.PLAIN
          && acknowledgements
              .getOrDefault(new Position(record.partition(), record.offset()), List.of())
              .stream()
              .noneMatch(ShareAcknowledgement::isFinal)) {
        report.addViolation("a share group skips no record", record);
      }
    }
  }

  private void checkRecord(
      List<ShareDelivery> deliveries, List<ShareAcknowledgement> acknowledgements) {
    List<ShareAcknowledgement> confirmations =
        acknowledgements.stream().filter(ShareAcknowledgement::isConfirmed).toList();
    report.addCount(
        "share deliveries with a request time",
        deliveries.stream().filter(delivery -> delivery.startMicros() > 0).count());
    report.addCount("share redeliveries", deliveries.size() - 1L);
    report.addCount("confirmed share acknowledgements", confirmations.size());
    report.addCount(
        "unconfirmed share acknowledgements",
        acknowledgements.size() - (long) confirmations.size());
    if (confirmations.stream().filter(ShareAcknowledgement::isFinal).count() > 1) {
      report.addWrongAnswer(
          StockBug.SHARE_REDELIVERY,
          areAllBrokersStock,
          "one share consumer holds a record",
          confirmations);
    }
    for (ShareAcknowledgement confirmation : confirmations) {
      for (ShareDelivery other : deliveries) {
        if (confirmation.isFinal() && other.startMicros() > confirmation.endMicros()) {
          report.addWrongAnswer(
              StockBug.SHARE_REDELIVERY,
              areAllBrokersStock,
              "no redelivery after a confirmed acknowledgement",
              confirmation,
              other);
        }
        // The confirmation shows that its member held the lock until it sent the acknowledgement.
        if (other.startMicros() > confirmation.delivery().endMicros()
            && other.endMicros() < confirmation.startMicros()) {
          report.addWrongAnswer(
              StockBug.SHARE_REDELIVERY,
              areAllBrokersStock,
              "one share consumer holds a record",
              confirmation,
              other);
        }
      }
    }
  }
}
