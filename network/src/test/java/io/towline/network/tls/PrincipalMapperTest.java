package io.towline.network.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class PrincipalMapperTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DEFAULT | CN=a,O=b | CN=a,O=b",
        "RULE:^CN=(.*?),OU=Service.*$/$1/L, DEFAULT | CN=Duke,OU=Service,O=x | duke",
        "RULE:^CN=(.*?),OU=Service.*$/$1/L, DEFAULT | CN=Duke,OU=Other | CN=Duke,OU=Other",
        "RULE:^CN=(.*?),OU=(.*?)$/$1@$2/U,RULE:.*/other/ | CN=a,OU=b | A@B",
        "RULE:^CN=(.*)\\/(.*)$/$2\\/$1/ | CN=a/b | b/a",
        "RULE:^CN=(.*)$/$1$2/ | CN=a | a$2",
        "RULE:^CN=x$/x/ | CN=a |"
      })
  void appliesTheFirstMatchingRule(String rules, String subject, String expectedName) {
    assertThat(PrincipalMapper.parse(rules).findName(subject))
        .isEqualTo(Optional.ofNullable(expectedName));
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "RULE:a", "RULE:(/x/", "DEFAULT,x"})
  void rejectsMalformedRules(String rules) {
    assertThatThrownBy(() -> PrincipalMapper.parse(rules))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
