package io.towline.server.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LocalClusterTest {
  /** Exits only when it is killed. */
  private static final class HungProcess extends Process {
    long timeoutNanos;
    boolean isKilled;

    @Override
    public boolean waitFor(long timeout, TimeUnit unit) throws InterruptedException {
      timeoutNanos = unit.toNanos(timeout);
      unit.sleep(timeout);
      return false;
    }

    @Override
    public int waitFor() {
      return exitValue();
    }

    @Override
    public int exitValue() {
      assertThat(isKilled).isTrue();
      return 137;
    }

    @Override
    public void destroy() {
      isKilled = true;
    }

    @Override
    public OutputStream getOutputStream() {
      return OutputStream.nullOutputStream();
    }

    @Override
    public InputStream getInputStream() {
      return InputStream.nullInputStream();
    }

    @Override
    public InputStream getErrorStream() {
      return InputStream.nullInputStream();
    }
  }

  // journal/bugs/other/U-702-up-ignores-sigterm.md
  @Test
  void hungNodesShareOneTimeout() {
    var first = new HungProcess();
    var second = new HungProcess();

    LocalCluster.waitOrKill(List.of(first, second), Duration.ofMillis(50));

    assertThat(second.timeoutNanos).isNotPositive();
    assertThat(List.of(first, second)).allMatch(process -> process.isKilled);
  }
}
