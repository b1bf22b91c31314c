package io.towline.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.TopicRecord;
import java.util.Set;
import org.junit.jupiter.api.Test;

class JsonTest {
  @Test
  void writesComponentsAndNoDerivedProperty() {
    assertThat(
            Json.format(
                new ClusterStatus.BrokerStatus(
                    1, "fenced", "a\"b", ClusterStatus.Lag.UNKNOWN, null, "stock", null, Set.of())))
        .isEqualTo(
            "{\"id\":1,\"state\":\"fenced\",\"rack\":\"a\\\"b\",\"lag\":{\"recordCount\":-1,\"timeMs\":-1,\"lagging\":true},\"suspicion\":null,\"kind\":\"stock\",\"build\":null,\"offlineDirectories\":[]}");
    assertThat(Json.format(new TopicRecord("t", Uuid.METADATA_TOPIC_ID)))
        .isEqualTo("{\"name\":\"t\",\"topicId\":\"AAAAAAAAAAAAAAAAAAAAAQ\"}");
  }
}
