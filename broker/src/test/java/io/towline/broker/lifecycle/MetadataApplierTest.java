package io.towline.broker.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.MetadataImage;
import io.towline.node.follower.MetadataUpdate;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

final class MetadataApplierTest {
  @Test
  void appliesNothingBeforeItIsCaughtUpAndHasItsRegistration() { // KAFKA-13959
    var appliedOffsets = new CopyOnWriteArrayList<Long>();
    var applier = new MetadataApplier(Runnable::run);
    applier.start(
        image -> image.endOffset() >= 10, image -> appliedOffsets.add(image.endOffset()), _ -> {});
    applier.handleUpdate(new MetadataUpdate(MetadataImage.EMPTY.withEndOffset(5), 0, true));
    applier.handleUpdate(new MetadataUpdate(MetadataImage.EMPTY.withEndOffset(10), 0, false));
    applier.handleUpdate(new MetadataUpdate(MetadataImage.EMPTY.withEndOffset(20), 0, true));

    assertThat(appliedOffsets).containsOnly(20L);
  }
}
