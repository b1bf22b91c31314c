package io.towline.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.log.MetadataBatchBuilder;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.UserScramCredentialRecord;
import io.towline.raft.RaftNode;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BootstrapCleanerTest {
  @ParameterizedTest
  @CsvSource({"2, 0, true", "2, 2, false", "1, 2, false"})
  void removesRecordsWithAHigherLevelThanTheCluster(
      short formattedLevel, short clusterLevel, boolean isRemoved) {
    assertThat(removesRecords(listFeatures(formattedLevel), clusterLevel)).isEqualTo(isRemoved);
  }

  @Test
  void removesRecordsWithAUserThatTheClusterLacks() {
    byte[] key = {1};
    var user = new UserScramCredentialRecord("formatted", (byte) 1, key, key, key, 4096);

    assertThat(removesRecords(List.of(user), (short) 0)).isTrue();
  }

  private static boolean removesRecords(List<MetadataRecord> formatted, short clusterLevel) {
    ByteBuffer batch = MetadataBatchBuilder.encode(formatted, MetadataVersion.LATEST, 0);
    var methodNames = new ArrayList<String>();
    var raft =
        (RaftNode)
            Proxy.newProxyInstance(
                RaftNode.class.getClassLoader(),
                new Class<?>[] {RaftNode.class},
                (_, method, _) -> {
                  methodNames.add(method.getName());
                  return method.getName().equals("getBootstrapBatches") ? batch : null;
                });
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    listFeatures(clusterLevel).forEach(builder::replay);

    new BootstrapCleaner(raft).handleUpdate(new MetadataUpdate(builder.build(), 0, true));

    return methodNames.contains("removeBootstrapBatches");
  }

  private static List<MetadataRecord> listFeatures(short transactionVersion) {
    return List.of(
        new FeatureLevelRecord("metadata.version", MetadataVersion.LATEST.level()),
        new FeatureLevelRecord("transaction.version", transactionVersion));
  }
}
