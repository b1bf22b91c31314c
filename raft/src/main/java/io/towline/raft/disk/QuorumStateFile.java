package io.towline.raft.disk;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import io.towline.config.ConfigException;
import io.towline.protocol.Uuid;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.storage.disk.Disk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * Reads and writes {@code quorum-state}, one line of JSON.
 *
 * <p>Towline ends the line with a line feed and stock does not. Stock rewrites the file whenever it
 * starts, so the last byte tells which of them ran on the directory last.
 */
public final class QuorumStateFile {
  private static final String FILE_NAME = "quorum-state";
  private static final JsonFactory JSON = new JsonFactory();

  /** What the file holds. An absent file has the initial state. */
  public record Content(ElectionState election, boolean isWrittenByStock) {}

  private QuorumStateFile() {}

  /**
   * Reads the file in {@code partitionDirectory}.
   *
   * @throws ConfigException if it is malformed or has an unknown version
   */
  public static Content read(Disk disk, Path partitionDirectory) throws IOException {
    Path path = partitionDirectory.resolve(FILE_NAME);
    if (!disk.exists(path)) {
      return new Content(ElectionState.INITIAL, false);
    }
    byte[] bytes = disk.readAll(path);
    try {
      Map<String, String> fields = parseFields(bytes);
      int version = getInt(fields, "data_version");
      if (version != 0 && version != 1) {
        throw new IllegalArgumentException("data_version=%d, expected 0 or 1".formatted(version));
      }
      int votedId = getInt(fields, "votedId");
      Uuid votedDirectoryId =
          Uuid.parse(fields.getOrDefault("votedDirectoryId", Uuid.ZERO.toString()));
      return new Content(
          new ElectionState(
              getInt(fields, "leaderEpoch"),
              getInt(fields, "leaderId"),
              votedId < 0 ? null : new ReplicaKey(votedId, votedDirectoryId)),
          bytes[bytes.length - 1] != '\n');
    } catch (IllegalArgumentException | JsonProcessingException e) {
      throw new ConfigException(
          "%s cannot be read and was left unchanged: %s".formatted(path, e.getMessage()));
    }
  }

  /** Replaces the file atomically and durably, in the layout of {@code kraftVersion}. */
  public static void write(
      Disk disk,
      Path partitionDirectory,
      ElectionState election,
      short kraftVersion,
      VoterSet voterSet)
      throws IOException {
    var output = new ByteArrayOutputStream();
    try (JsonGenerator json = JSON.createGenerator(output)) {
      json.writeStartObject();
      if (kraftVersion == 0) {
        json.writeStringField("clusterId", "");
      }
      json.writeNumberField("leaderId", election.leaderId());
      json.writeNumberField("leaderEpoch", election.epoch());
      json.writeNumberField("votedId", election.getVotedId());
      if (kraftVersion == 0) {
        json.writeNumberField("appliedOffset", 0);
        json.writeArrayFieldStart("currentVoters");
        for (Voter voter : voterSet.voters()) {
          json.writeStartObject();
          json.writeNumberField("voterId", voter.nodeId());
          json.writeEndObject();
        }
        json.writeEndArray();
      } else {
        ReplicaKey votedKey = election.votedKey();
        json.writeStringField(
            "votedDirectoryId", (votedKey == null ? Uuid.ZERO : votedKey.directoryId()).toString());
      }
      json.writeNumberField("data_version", kraftVersion);
      json.writeEndObject();
      json.writeRaw('\n');
    }
    disk.replace(partitionDirectory.resolve(FILE_NAME), output.toByteArray());
  }

  /** Appends the line feed to a file that stock wrote. */
  static void markAsWrittenByTowline(Disk disk, Path partitionDirectory) throws IOException {
    Path path = partitionDirectory.resolve(FILE_NAME);
    String line = new String(disk.readAll(path), StandardCharsets.UTF_8) + '\n';
    disk.replace(path, line.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the top-level fields. The streaming parser starts much faster than a mapper. */
  private static Map<String, String> parseFields(byte[] bytes) throws IOException {
    var fields = new HashMap<String, String>();
    try (JsonParser json = JSON.createParser(bytes)) {
      json.nextToken();
      for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
        json.nextToken();
        fields.put(name, json.getText());
        json.skipChildren();
      }
    }
    return fields;
  }

  private static int getInt(Map<String, String> fields, String name) {
    String text = fields.get(name);
    if (text == null) {
      throw new IllegalArgumentException(name + " is missing");
    }
    return Integer.parseInt(text);
  }
}
