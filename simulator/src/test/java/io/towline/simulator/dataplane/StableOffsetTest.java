package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsResponse;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** DeleteRecords raises the leader's start offset, and its followers have not fetched that yet. */
class StableOffsetTest {
  private static final byte READ_UNCOMMITTED = 0;
  private static final byte READ_COMMITTED = 1;

  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedTransactions transactions = new ScriptedTransactions(cluster);
  private final ScriptedBroker first = cluster.getBroker(1);

  StableOffsetTest() throws IOException {
    transactions.writeRecord(1, 0, 0, "first");
    transactions.writeRecord(1, 0, 1, "second");
  }

  @Test
  void listsAStartOffsetInsideAnOpenTransactionOnlyOnceItIsReplicated() {
    deleteFirstRecord();
    assertThat(listEndOffset(READ_COMMITTED).errorCode())
        .isEqualTo(ErrorCode.OFFSET_NOT_AVAILABLE.code());
    assertThat(listEndOffset(READ_UNCOMMITTED).offset()).isEqualTo(2);

    cluster.getBroker(2).responseEditor = response -> response;
    transactions.writeRecord(1, 0, 2, "third");
    cluster.runFor(4 * ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(listEndOffset(READ_COMMITTED).offset()).isEqualTo(1);

    first.losePower();
    cluster.electLeader(2, 2, 3);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(listEndOffset(READ_COMMITTED).offset()).isEqualTo(1);
  }

  @Test
  void listsTheEndOffsetDuringADeletionOfDecidedRecords() {
    transactions.commitTransaction(1, 0);
    deleteFirstRecord();
    assertThat(listEndOffset(READ_COMMITTED).offset()).isEqualTo(3);
  }

  private void deleteFirstRecord() {
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    cluster.getBroker(2).responseEditor =
        response -> new FetchResponseBuilder.Partition(response).setLogStartOffset(0).build();
    first.getReplica(0).deleteRecords(1);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
  }

  private ListOffsetsResponse.Partition listEndOffset(byte isolationLevel) {
    return cluster.awaitResponse(
        transactions.getLeader().listOffset(0, ListOffsetsRequest.LATEST, isolationLevel));
  }
}
