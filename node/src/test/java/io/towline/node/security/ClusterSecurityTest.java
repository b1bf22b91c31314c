package io.towline.node.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.network.Authorizer;
import io.towline.network.sasl.SaslMechanisms;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.Principal;
import io.towline.protocol.metadata.UserScramCredentialRecordBuilder;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterSecurityTest {
  private final ClusterSecurity security =
      new ClusterSecurity(
          new Config(
              "node.properties",
              Map.of(
                  "authorizer.class.name",
                  "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
                  "super.users",
                  "User:node")));

  @Test
  void usesNoCredentialBeforeItHasCaughtUp() {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(
        new UserScramCredentialRecordBuilder().setName("admin").setMechanism((byte) 1).build());

    security.handleUpdate(new MetadataUpdate(builder.build(), 0, /* isCaughtUp= */ false));
    assertThat(security.findScramKeys("admin", SaslMechanisms.SCRAM_SHA_256)).isEmpty();
    assertThat(security.isLoaded()).isFalse();

    security.handleUpdate(new MetadataUpdate(builder.build(), 0, /* isCaughtUp= */ true));
    assertThat(security.findScramKeys("admin", SaslMechanisms.SCRAM_SHA_256)).isPresent();
    assertThat(security.isLoaded()).isTrue();
  }

  @Test
  void decidesOnlyForSuperUsersBeforeItHasCaughtUp() {
    Authorizer authorizer = security.getAuthorizer();

    security.handleUpdate(new MetadataUpdate(MetadataImage.EMPTY, 0, /* isCaughtUp= */ false));
    assertThat(authorizer.canDecide(Principal.ofUser("node", false))).isTrue();
    assertThat(authorizer.canDecide(Principal.ofUser("broker", false))).isFalse();

    security.handleUpdate(new MetadataUpdate(MetadataImage.EMPTY, 0, /* isCaughtUp= */ true));
    assertThat(authorizer.canDecide(Principal.ofUser("broker", false))).isTrue();
  }
}
