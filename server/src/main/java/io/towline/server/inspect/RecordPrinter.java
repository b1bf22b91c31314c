package io.towline.server.inspect;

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
import io.towline.server.SettingCatalog;
import io.towline.server.status.Json;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Prints one JSON object for each metadata or control record, with secrets replaced. */
final class RecordPrinter implements RaftListener {
  private static final String HIDDEN = "[hidden]";

  private final PrintWriter output;
  private final boolean skipsNoOps;
  private final Set<String> publicBrokerKeys =
      SettingCatalog.getSettings().stream()
          .filter(setting -> setting.type() != Setting.Type.PASSWORD)
          .map(Setting::name)
          .collect(Collectors.toSet());

  RecordPrinter(PrintWriter output, boolean skipsNoOps) {
    this.output = output;
    this.skipsNoOps = skipsNoOps;
  }

  void printBatch(RecordBatch batch, boolean isSnapshot) {
    List<?> records =
        batch.isControl()
            ? ControlRecords.readBatch(batch)
            : RecordFraming.readBatches(batch.toBuffer());
    for (int index = 0; index < records.size(); index++) {
      Object record = records.get(index);
      if (skipsNoOps && record instanceof NoOpRecord) {
        continue;
      }
      ObjectNode line =
          Json.MAPPER
              .createObjectNode()
              .put(isSnapshot ? "snapshotIndex" : "offset", batch.baseOffset() + index)
              .put("epoch", batch.leaderEpoch())
              .put("timestamp", Instant.ofEpochMilli(batch.maxTimestamp()).toString())
              .put("type", record.getClass().getSimpleName());
      output.println(line.set("data", toJson(record)).toString());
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

  private ObjectNode toJson(Object record) {
    ObjectNode data = Json.MAPPER.valueToTree(record);
    if (record instanceof UserScramCredentialRecord) {
      data.put("salt", HIDDEN).put("storedKey", HIDDEN).put("serverKey", HIDDEN);
    } else if (record instanceof ConfigRecord config
        && config.resourceType() == ConfigResource.BROKER
        && config.value() != null
        && !publicBrokerKeys.contains(config.name())) {
      // A key that Towline does not know may be a plug-in's password.
      data.put("value", HIDDEN);
    }
    return data;
  }
}
