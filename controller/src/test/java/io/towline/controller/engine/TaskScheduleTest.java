package io.towline.controller.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.controller.operation.Priority;
import org.junit.jupiter.api.Test;

class TaskScheduleTest {
  @Test
  void neverRunsATaskWithTheLargestPeriod() {
    var schedule = new TaskSchedule();
    schedule.add(() -> new Task("test", Priority.BULK, _ -> false), Long.MAX_VALUE);
    schedule.restart(1_000);

    assertThat(schedule.submitDueTasks(new ControllerFixture().core.getEngine(), 2_000))
        .isEqualTo(Long.MAX_VALUE);
  }
}
