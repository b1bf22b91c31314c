package io.towline.server.inspect;

import io.towline.metadata.MetadataImage;
import io.towline.server.client.BalanceClient;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.RemoteLogReader;
import java.io.IOException;
import java.time.Duration;

/**
 * Reads the committed nodes, partitions and minimum ISRs: from the metadata log with
 * CLUSTER_ACTION, and otherwise from a report of the active controller.
 */
public final class TopologyReader {
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(5);

  private final QuorumClient quorum;
  private final ImageReader images = new ImageReader();
  private final RemoteLogReader log;

  public TopologyReader(QuorumClient quorum) {
    this.quorum = quorum;
    log = new RemoteLogReader(quorum, images);
  }

  /** The result includes every change that was committed before this call. */
  public MetadataImage readImage() throws IOException {
    var _ = quorum.describeQuorum();
    if (quorum.isFetchDenied()) {
      return new BalanceClient(quorum, REPORT_TIMEOUT).getTopology();
    }
    log.readToHighWatermark();
    return images.getImage();
  }
}
