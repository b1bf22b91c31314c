package io.towline.server.inspect;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.towline.config.Setting;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.log.RecordFraming;
import io.towline.protocol.control.ControlRecords;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.NoOpRecord;
import io.towline.protocol.metadata.UserScramCredentialRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftListener;
import io.towline.server.setup.SettingCatalog;
import io.towline.server.status.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Prints one JSON object for each metadata or control record, with secrets replaced. */
final class RecordPrinter implements RaftListener {
  private static final String HIDDEN = "[hidden]";

  private final JsonGenerator json;
  private final boolean skipsNoOps;
  private final Set<String> publicBrokerKeys =
      SettingCatalog.getSettings().stream()
          .filter(setting -> setting.type() != Setting.Type.PASSWORD)
          .map(Setting::name)
          .collect(Collectors.toSet());

  RecordPrinter(PrintWriter output, boolean skipsNoOps) throws IOException {
    json =
        Json.MAPPER
            .createGenerator(output)
            .disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM)
            .setRootValueSeparator(null);
    this.skipsNoOps = skipsNoOps;
  }

  void printBatch(RecordBatch batch, boolean isSnapshot) {
    List<?> records =
        batch.isControl()
            ? ControlRecords.readBatch(batch)
            : RecordFraming.readBatches(batch.toBuffer());
    String timestamp = Instant.ofEpochMilli(batch.maxTimestamp()).toString();
    try {
      for (int index = 0; index < records.size(); index++) {
        Object record = records.get(index);
        if (skipsNoOps && record instanceof NoOpRecord) {
          continue;
        }
        json.writeStartObject();
        json.writeNumberField(isSnapshot ? "snapshotIndex" : "offset", batch.baseOffset() + index);
        json.writeNumberField("epoch", batch.leaderEpoch());
        json.writeStringField("timestamp", timestamp);
        json.writeStringField("type", record.getClass().getSimpleName());
        json.writePOJOField("data", hideSecrets(record));
        json.writeEndObject();
        json.writeRaw('\n');
      }
      json.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void handleCommit(ByteBuffer batches, long highWatermark) {
    RecordBatch.split(batches).forEach(batch -> printBatch(batch, false));
  }

  @Override
  public void handleSnapshotChunk(
      LogPosition snapshotId, ByteBuffer batches, boolean isFirst, boolean isLast) {
    RecordBatch.split(batches).forEach(batch -> printBatch(batch, true));
  }

  @Override
  public void handleLeaderChange(int leaderId, int epoch) {}

  private Object hideSecrets(Object record) {
    return switch (record) {
      case UserScramCredentialRecord _ ->
          toTree(record).put("salt", HIDDEN).put("storedKey", HIDDEN).put("serverKey", HIDDEN);
      // A key that Towline does not know may be a plug-in's password.
      case ConfigRecord config
          when config.resourceType() == ConfigResource.BROKER
              && config.value() != null
              && !publicBrokerKeys.contains(config.name()) ->
          toTree(record).put("value", HIDDEN);
      default -> record;
    };
  }

  private static ObjectNode toTree(Object record) {
    return Json.MAPPER.valueToTree(record);
  }
}
