package io.towline.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.PatternType;
import io.towline.protocol.acl.PermissionType;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.admin.CreateAclsRequest;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

// journal/bugs/network/N-425-ipv4-mapped-acl-host.md
class AclHostTest {
  @ParameterizedTest
  @CsvSource({
    "10.0.0.0/8, NONE",
    "2001:db8::/32, NONE",
    "::ffff:10.0.0.0/104, INVALID_REQUEST",
    "::ffff:a00:0/104, INVALID_REQUEST"
  })
  void refusesARangeOfMappedAddresses(String host, ErrorCode expectedError) {
    var controller = new ControllerFixture();
    controller.setAuthorizer((_, _, _, _, _) -> true);
    var acl =
        new CreateAclsRequest.Creation(
            ResourceType.TOPIC.code(),
            "orders",
            PatternType.LITERAL.code(),
            "User:alice",
            host,
            AclOperation.READ.code(),
            PermissionType.DENY.code());

    var response =
        controller.submit(new CreateAclsHandler(), new CreateAclsRequest(List.of(acl)), 3);

    assertThat(controller.awaitResponse(response).results().getFirst().errorCode())
        .isEqualTo(expectedError.code());
  }
}
