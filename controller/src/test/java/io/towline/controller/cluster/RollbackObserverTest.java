package io.towline.controller.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.metadata.RegisterControllerRecordBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RollbackObserverTest {
  private final Random random = new Random(1);
  private final List<Integer> reportedIds = new ArrayList<>();
  private final RollbackObserver observer = new RollbackObserver(reportedIds::add);
  private MetadataImage image = MetadataImage.EMPTY;

  @Test
  void reportsOnlyAChangeFromTowlineToStock() {
    registerController(Uuid.generate(random), true);
    registerController(Uuid.generate(random), true);
    registerController(IncarnationIds.generate(random), true);
    registerController(IncarnationIds.generate(random), true);
    assertThat(reportedIds).isEmpty();

    registerController(Uuid.generate(random), true);

    assertThat(reportedIds).containsExactly(2);
  }

  @Test
  void ignoresTheReplayAtStartUp() {
    registerController(IncarnationIds.generate(random), false);
    registerController(Uuid.generate(random), false);
    registerController(Uuid.generate(random), true);

    assertThat(reportedIds).isEmpty();
  }

  private void registerController(Uuid incarnationId, boolean isCaughtUp) {
    MetadataImageBuilder builder = image.toBuilder();
    builder.replay(
        new RegisterControllerRecordBuilder()
            .setControllerId(2)
            .setIncarnationId(incarnationId)
            .build());
    image = builder.build();
    observer.handleUpdate(new MetadataUpdate(image, 0, isCaughtUp));
  }
}
