package io.towline.simulator.dataplane;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.storage.batch.EmptyBatches;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.disk.ChecksummedFile;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.SegmentRewrite;
import io.towline.storage.segment.DirectoryNames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stock broker is swapped with a log that has a gap between two segments. */
class ConversionGapTest {
  private static final int NO_LEADER = -1;

  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedTransactions transactions = new ScriptedTransactions(cluster);
  private final ScriptedBroker broker = cluster.getBroker(1);
  private final Path directory = getLog().getDirectory();

  ConversionGapTest() throws IOException {}

  /** The controller still counts this replica as complete if that leader fails. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsItsWholeLogIfAnotherReplicaLeadsAndFails(boolean isConvertedByEarlierRelease)
      throws IOException {
    crashWithGap(() -> cluster.writeAndCommit("compacted"));
    assertThat(StockFiles.findGaps(broker, /* isCompacted= */ true)).isEmpty();
    StockFiles.convertDirectory(broker);
    if (isConvertedByEarlierRelease) {
      // Release 0.3.0 stored the gap's start offset and the log's end offset.
      broker.disk.replace(
          directory.resolve("towline-gap"),
          ChecksummedFile.encode(writer -> {
            writer.writeLong(1);
            writer.writeLong(3);
          }));
    }
    cluster.start(1);
    cluster.getBroker(2).isIsolated = true;
    cluster.electLeader(2, 2);
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    broker.losePower();
    cluster.electLeader(NO_LEADER, 2);
    cluster.start(1);

    assertThat(probeLog(2).divergingEpoch()).isEqualTo(new FetchResponse.DivergingEpoch(1, 3));
    assertThat(broker.readLog()).containsExactly("kept", "later");
    assertThat(broker.disk.exists(directory.resolve("towline-gap"))).isFalse();
    assertThat(broker.disk.list(broker.paths.getFirst())).noneMatch(DirectoryNames::isStray);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesALostBatchAndFetchesItOnceTheDirectoryIsRemoved(boolean isCompacted)
      throws IOException {
    crashWithGap(() -> cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "lost")));
    assertThat(StockFiles.findGaps(broker, isCompacted))
        .singleElement()
        .asString()
        .contains("lacks offsets 1 to 1", "move that directory out of log.dirs");
    fetchPartitionAgain();

    assertThat(broker.readLog()).containsExactly("kept", "lost", "later");
  }

  /** The leader has a record in the gap only if this log has lost it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardsALogThatAnEarlierConversionMarkedOnlyIfItLacksARecord(boolean lacksRecord)
      throws IOException {
    convertAsEarlierRelease(lacksRecord);
    cluster.electLeader(2, 2, 3);
    cluster.start(1);
    cluster.electLeaderOnceInSync(1);

    assertThat(broker.readLog())
        .isEqualTo(lacksRecord ? List.of("kept", "removed", "later") : List.of("kept", "later"));
    assertThat(broker.disk.list(broker.paths.getFirst()))
        .filteredOn(DirectoryNames::isStray)
        .hasSize(lacksRecord ? 1 : 0);
  }

  // Expected to fail: journal/bugs/storage/D-120-upgrade-discards-converted-log.md
  @Test
  void keepsAMarkedLogWhoseLeaderHasCompactedLess() throws IOException {
    convertAsEarlierRelease(/* leaderHasRecord= */ true);
    cluster.electLeader(2, 2, 3);
    cluster.start(1);
    cluster.electLeaderOnceInSync(1);
    List<Path> paths = broker.disk.list(broker.paths.getFirst());

    assertThatThrownBy(() -> assertThat(paths).noneMatch(DirectoryNames::isStray))
        .isInstanceOf(AssertionError.class);
  }

  // Expected to fail: journal/bugs/storage/D-049-swap-cuts-copied-compacted-log.md
  @Test
  void fetchesALostTailWithoutAProducerIdOrALaterTimestamp() throws IOException {
    crashWithGap(() -> cluster.writeAndCommit("lost"));
    assertThat(StockFiles.findGaps(broker, /* isCompacted= */ true)).isEmpty();
    StockFiles.convertDirectory(broker);
    cluster.electLeader(2, 2, 3);
    cluster.start(1);
    cluster.electLeaderOnceInSync(1);
    List<String> values = broker.readLog();
    assertThat(values).contains("kept", "later");

    assertThatThrownBy(() -> assertThat(values).contains("lost"))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void keepsATransactionThatSpansACompactedGap() throws IOException {
    transactions.writeRecord(1, 0, 0, "open");
    crashWithGap(() -> cluster.writeAndCommit("compacted"));
    assertThat(StockFiles.findGaps(broker, /* isCompacted= */ true)).isEmpty();
    StockFiles.convertDirectory(broker);
    cluster.start(1);
    cluster.electLeader(1, 1, 2, 3);
    transactions.commitTransaction(1, 0);

    assertThat(transactions.readCommitted(0)).containsExactly("open", "kept", "later");
  }

  @ParameterizedTest
  @CsvSource({
    "true, .log",
    "true, .log .index .timeindex .snapshot",
    "false, .log",
    "false, .log .txnindex"
  })
  void neverGuessesTheOutcomeOfALostMarker(boolean commits, String suffixes) throws IOException {
    stopWithoutMarker(commits, suffixes.split(" ", -1));
    fetchPartitionAgain();

    assertThat(transactions.readCommitted(0))
        .isEqualTo(commits ? List.of("first", "later") : List.of("later"));
  }

  /** Neither the time index nor the producer snapshot shows that a power loss has cut a marker. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAnUnsyncedGapOnlyIfItEndedAnOpenTransaction(boolean endsTransaction)
      throws IOException {
    transactions.writeRecord(1, 0, 0, "open");
    long laterTimestamp = broker.getScheduler().getWallClockMs() + 60_000;
    cluster.writeAndCommit(
        new RecordBatchBuilder().append(laterTimestamp, null, UTF_8.encode("ahead")).build(0, -1));
    crashWithGap(() -> {
      if (endsTransaction) {
        transactions.abortTransaction(1, 0);
      } else {
        cluster.writeAndCommit("compacted");
      }
    });
    List<String> gaps = StockFiles.findGaps(broker, /* isCompacted= */ true);

    if (endsTransaction) {
      assertThat(gaps).singleElement().asString().contains("the outcome of a transaction");
      fetchPartitionAgain();
      assertThat(transactions.readCommitted(0)).containsExactly("ahead", "kept", "later");
    } else {
      assertThat(gaps).isEmpty();
    }
  }

  @Test
  void convertsALogOnceTheRecordsBeforeALostMarkerAreDeleted() throws IOException {
    stopWithoutMarker(/* commits= */ false, ".log");
    broker.disk.replace(
        directory.resolveSibling("log-start-offset-checkpoint"),
        "0\n1\n%s 0 2\n".formatted(ScriptedCluster.TOPIC).getBytes(UTF_8));
    assertThat(StockFiles.findGaps(broker, /* isCompacted= */ false)).isEmpty();
    StockFiles.convertDirectory(broker);
    cluster.start(1);
    cluster.electLeaderOnceInSync(1);

    assertThat(transactions.readCommitted(2)).containsExactly("later");
  }

  /** Release 0.3.0 wrote a filler with flag 1 and an empty {@code towline-gap}. */
  private void convertAsEarlierRelease(boolean leaderHasRecord) throws IOException {
    crashWithGap(() -> {
      PartitionLog leaderLog = cluster.getBroker(2).getReplica(0).getLog();
      leaderLog.roll();
      cluster.writeAndCommit("removed");
      leaderLog.roll();
    });
    StockFiles.convertDirectory(broker);
    ByteBuffer filler = EmptyBatches.removeRecords(RecordBatch.wrap(EmptyBatches.create(1, 0)), 1);
    var content = new byte[filler.remaining()];
    filler.get(content);
    broker.disk.replace(StockFiles.getPath(directory, 1, ".log"), content);
    broker.disk.replace(directory.resolve("towline-gap"), new byte[0]);
    if (!leaderHasRecord) {
      PartitionLog log = cluster.getBroker(2).getReplica(0).getLog();
      log.flushSegments();
      var batches = new ArrayDeque<>(List.of(FillerBatches.createCompactedBatch(1, 0)));
      var rewrite =
          new SegmentRewrite(
              log,
              log.getSegments().copySegments().subList(1, 2),
              log.getSegments().getTruncationCount());
      assertThat(rewrite.replaceSegments(batches::poll)).isTrue();
    }
  }

  private void stopWithoutMarker(boolean commits, String... suffixes) throws IOException {
    transactions.writeRecord(1, 0, 0, "first");
    getLog().roll();
    if (commits) {
      transactions.commitTransaction(1, 0);
    } else {
      transactions.abortTransaction(1, 0);
    }
    getLog().roll();
    cluster.writeAndCommit("later");
    StockFiles.stopAsStock(broker);
    for (String suffix : suffixes) {
      broker.disk.delete(StockFiles.getPath(directory, 1, suffix));
    }
    broker.disk.replace(directory.resolve("towline-accept-gaps"), new byte[0]);
    assertThat(StockFiles.findGaps(broker, /* isCompacted= */ false))
        .singleElement()
        .asString()
        .contains("the outcome of a transaction", "below offset=2");
  }

  private void fetchPartitionAgain() throws IOException {
    broker.disk.deleteDirectory(directory);
    StockFiles.convertDirectory(broker);
    cluster.electLeader(2, 2, 3);
    cluster.start(1);
    cluster.electLeaderOnceInSync(1);
  }

  /** All batches have one timestamp, so the time index does not show the removed one. */
  private void crashWithGap(Runnable removedWrite) throws IOException {
    cluster.writeAndCommit("kept");
    int keptBytes = (int) getLog().getSizeBytes();
    removedWrite.run();
    getLog().roll();
    cluster.electLeader(1, 1, 2, 3);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    cluster.writeAndCommit("later");
    StockFiles.crashAsStock(broker);
    Path path = StockFiles.getPath(directory, 0, ".log");
    broker.disk.replace(path, Arrays.copyOf(broker.disk.readAll(path), keptBytes));
    cluster.electLeader(NO_LEADER, 1, 2, 3);
  }

  private FetchResponse.Partition probeLog(int epoch) {
    FetchRequest.Partition position =
        new FetchRequestBuilder.Partition()
            .setLastFetchedEpoch(epoch)
            .setFetchOffset(Long.MAX_VALUE)
            .build();
    FetchRequest request =
        Batches.buildFetch(cluster.getTopicId(), position)
            .setReplicaId(FetchRequest.ANY_REPLICA_READER_ID)
            .build();
    FetchResponse response = cluster.awaitResponse(broker.fetch(request, ScriptedBroker.CALLER));
    return response.responses().getFirst().partitions().getFirst();
  }

  private PartitionLog getLog() {
    return broker.getReplica(0).getLog();
  }
}
