package io.towline.metadata.log;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.config.TopicConfigs;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.balance.TopologyReport;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.PartitionRecord;
import io.towline.protocol.metadata.RegisterBrokerRecord;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.protocol.metadata.TopicRecord;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.Base64;
import java.util.Iterator;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * Encodes the part of an image that DESCRIBE on the cluster may show: no credential, ACL or quota,
 * and no config but the minimum ISR.
 */
public final class TopologyRecords {
  private static final int MAX_COMPRESSED_BYTES = 4 << 20;
  private static final int BATCH_BYTES = 64 << 10;

  private TopologyRecords() {}

  /** Throws {@link ApiException} if the report would be too large. */
  public static TopologyReport encodeImage(MetadataImage image) {
    var bytes = new ByteArrayOutputStream();
    try (var channel = Channels.newChannel(new GZIPOutputStream(bytes))) {
      var batch = new MetadataBatchBuilder();
      for (Iterator<? extends MetadataRecord> section : ImageRecords.listSections(image)) {
        while (section.hasNext()) {
          MetadataRecord record = section.next();
          if (isVisible(record)) {
            batch.append(record, image.metadataVersion(), 0);
          }
          if (batch.recordCount() > 0 && (batch.sizeBytes() >= BATCH_BYTES || !section.hasNext())) {
            channel.write(batch.build());
            requireBoundedSize(bytes.size());
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new TopologyReport(
        image.endOffset(),
        Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.toByteArray()));
  }

  public static MetadataImage decodeImage(TopologyReport report) throws IOException {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    try (var input =
        new GZIPInputStream(
            new ByteArrayInputStream(Base64.getUrlDecoder().decode(report.records())))) {
      BatchReplay.replaySnapshotBatches(
          builder, ByteBuffer.wrap(input.readAllBytes()), report.endOffset());
    }
    return builder.build();
  }

  private static boolean isVisible(MetadataRecord record) {
    return switch (record) {
      case FeatureLevelRecord _,
          RegisterBrokerRecord _,
          RegisterControllerRecord _,
          TopicRecord _,
          PartitionRecord _ ->
          true;
      case ConfigRecord config -> config.name().equals(TopicConfigs.MIN_INSYNC_REPLICAS.name());
      default -> false;
    };
  }

  private static void requireBoundedSize(int sizeBytes) {
    if (sizeBytes > MAX_COMPRESSED_BYTES) {
      throw new ApiException(
          ErrorCode.CLUSTER_AUTHORIZATION_FAILED,
          "The cluster's topology exceeds %d bytes. Reading it needs CLUSTER_ACTION on the cluster."
              .formatted(MAX_COMPRESSED_BYTES));
    }
  }
}
