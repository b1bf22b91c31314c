package io.towline.server.cli;

import static io.towline.server.cli.NegativeDnsCache.JDK_DEFAULT_SECONDS;
import static io.towline.server.cli.NegativeDnsCache.SECURITY_KEY;
import static io.towline.server.cli.NegativeDnsCache.SYSTEM_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import java.security.Security;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NegativeDnsCacheTest {
  @AfterEach
  void resetProperties() {
    System.clearProperty(SYSTEM_KEY);
    Security.setProperty(SECURITY_KEY, JDK_DEFAULT_SECONDS);
  }

  @Test
  void replacesTheDefaultOfTheJdk() {
    System.setProperty(SYSTEM_KEY, "1");

    NegativeDnsCache.applySystemProperty();

    assertThat(Security.getProperty(SECURITY_KEY)).isEqualTo("1");
  }

  @Test
  void keepsAnOperatorsSecurityProperty() {
    System.setProperty(SYSTEM_KEY, "1");
    Security.setProperty(SECURITY_KEY, "30");

    NegativeDnsCache.applySystemProperty();

    assertThat(Security.getProperty(SECURITY_KEY)).isEqualTo("30");
  }
}
