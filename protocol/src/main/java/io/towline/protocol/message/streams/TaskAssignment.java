package io.towline.protocol.message.streams;

import io.towline.protocol.Schema;
import java.util.List;

/** The tasks of one member, in a description and in the record of its target. */
@Schema(flexibleSince = 0)
public record TaskAssignment(
    List<TaskIds> activeTasks, List<TaskIds> standbyTasks, List<TaskIds> warmupTasks) {}
