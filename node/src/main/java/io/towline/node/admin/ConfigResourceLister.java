package io.towline.node.admin;

import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.network.Caller;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.admin.ListConfigResourcesRequest;
import io.towline.protocol.message.admin.ListConfigResourcesResponse;
import io.towline.protocol.message.admin.ListConfigResourcesResponse.Resource;
import java.util.List;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Answers ListConfigResources. */
final class ConfigResourceLister {
  private ConfigResourceLister() {}

  static ListConfigResourcesResponse list(
      ListConfigResourcesRequest request, short version, Caller caller, MetadataImage image) {
    if (!caller.authorizeCluster(AclOperation.DESCRIBE_CONFIGS)) {
      return new ListConfigResourcesResponse(
          0, ErrorCode.CLUSTER_AUTHORIZATION_FAILED.code(), List.of());
    }
    List<Byte> allTypes =
        version == 0 ? List.of(ConfigResource.CLIENT_METRICS) : ConfigResource.TYPES;
    List<Byte> types = request.resourceTypes().isEmpty() ? allTypes : request.resourceTypes();
    if (!allTypes.containsAll(types)) {
      return new ListConfigResourcesResponse(0, ErrorCode.UNSUPPORTED_VERSION.code(), List.of());
    }
    List<Resource> resources =
        types.stream()
            .distinct()
            .flatMap(type -> streamNames(image, type).map(name -> new Resource(name, type)))
            .toList();
    return new ListConfigResourcesResponse(0, ErrorCode.NONE.code(), resources);
  }

  private static Stream<String> streamNames(MetadataImage image, byte type) {
    return switch (type) {
      case ConfigResource.TOPIC ->
          StreamSupport.stream(image.getTopics().spliterator(), false).map(Topic::name);
      case ConfigResource.BROKER, ConfigResource.BROKER_LOGGER ->
          image.getBrokers().stream()
              .filter(broker -> !broker.isFenced())
              .map(broker -> Integer.toString(broker.id()));
      default ->
          image.configs().byResource().keySet().stream()
              .filter(resource -> resource.type() == type)
              .map(ConfigResource::name);
    };
  }
}
