package io.towline.controller.admin;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.controller.cluster.UnregisterControllerHandler;
import io.towline.controller.engine.ControllerEngine;
import io.towline.controller.engine.Task;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestHandler;
import io.towline.controller.partition.MinIsrChanges;
import io.towline.node.admin.LoggerConfigs;
import io.towline.raft.RaftNode;
import java.util.List;

/** The handlers and the periodic task of this package. */
public final class AdminHandlers {
  private AdminHandlers() {}

  public static List<RequestHandler<?, ?>> create(
      Config config, RaftNode raft, MinIsrChanges minIsrChanges, LoggerConfigs loggers) {
    var editor = new ConfigEditor(config, minIsrChanges);
    var tokens = new DelegationTokens(config);
    return List.of(
        new AlterConfigsHandler(editor),
        new IncrementalAlterConfigsHandler(editor, loggers),
        new CreateAclsHandler(),
        new DeleteAclsHandler(),
        new AlterClientQuotasHandler(),
        new AlterScramCredentialsHandler(),
        new CreateTokenHandler(tokens),
        new RenewTokenHandler(tokens),
        new ExpireTokenHandler(tokens),
        new UnregisterControllerHandler(
            config.get(NodeSettings.NODE_ID), () -> raft.getStatus().voters().keySet()),
        new UpdateFeaturesHandler(config, raft, minIsrChanges));
  }

  public static void scheduleTasks(Config config, ControllerEngine engine) {
    engine.scheduleTask(
        () -> new Task("remove expired tokens", Priority.BULK, DelegationTokens::removeExpired),
        config.get(TokenSettings.EXPIRY_CHECK_INTERVAL_MS));
  }
}
