package io.towline.network.tls;

import static java.time.temporal.ChronoUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.towline.config.Config;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StartUpStoresTest {
  private final X509Bundle authority = createAuthority();

  StartUpStoresTest() throws Exception {}

  @Test
  void replacesAnExpiredCertificateAlsoWithOneOfAnotherAuthority() throws Exception {
    Config file = createConfig(issueCertificate(authority, -1), authority);
    for (X509Bundle issuer : new X509Bundle[] {authority, createAuthority()}) {
      Config stored = createConfig(issueCertificate(issuer, 1), issuer);

      assertThat(selectConfig(file, stored)).isSameAs(stored);
    }
  }

  @Test
  void keepsAnUnexpiredCertificateThatOutdatedStoresDoNotTrust() throws Exception {
    Config file = createConfig(issueCertificate(authority, 1), authority);
    X509Bundle former = createAuthority();

    assertThat(selectConfig(file, createConfig(issueCertificate(former, 1), former)))
        .isSameAs(file);
  }

  @Test
  void keepsAFileThatTrustsAnAuthorityUnknownToTheStoredTrustStore() throws Exception {
    Config file = createConfig(issueCertificate(authority, -1), createAuthority());

    assertThat(selectConfig(file, createConfig(issueCertificate(authority, 1), authority)))
        .isSameAs(file);
  }

  // journal/bugs/network/N-029-restart-after-certificate-rotation.md
  @Test
  void replacesAnExpiredCertificateBesideARetiredAuthority() throws Exception {
    String trustedCertificates =
        authority.getCertificatePEM() + createAuthority().getCertificatePEM();
    Config file =
        createConfig(issueCertificate(authority, -1), authority)
            .withOverrides(Map.of("ssl.truststore.certificates", trustedCertificates));
    Config stored = createConfig(issueCertificate(authority, 1), authority);

    assertThat(selectConfig(file, stored).values())
        .containsEntry("ssl.keystore.key", stored.values().get("ssl.keystore.key"))
        .containsEntry("ssl.truststore.certificates", trustedCertificates);
  }

  @Test
  void keepsAnExpiredCertificateThatIsItselfInTheTrustStore() throws Exception {
    X509Bundle expired = beginCertificate(-1).setIsCertificateAuthority(true).buildSelfSigned();
    Config file = createConfig(expired, expired);

    assertThat(selectConfig(file, createConfig(issueCertificate(authority, 1), expired)))
        .isSameAs(file);
  }

  @Test
  void keepsTheFileIfTheStoredCertificateIsExpiredOrUnreadable() throws Exception {
    Config file = createConfig(issueCertificate(authority, -2), authority);
    Config expired = createConfig(issueCertificate(authority, -1), authority);
    Config unreadable = file.withOverrides(Map.of("ssl.keystore.key", "invalid"));

    assertThat(selectConfig(file, expired)).isSameAs(file);
    assertThat(selectConfig(file, unreadable)).isSameAs(file);
  }

  private static Config selectConfig(Config file, Config stored) {
    return StartUpStores.selectConfig(file, "CONTROLLER", () -> stored);
  }

  private static X509Bundle createAuthority() throws Exception {
    return beginCertificate(10)
        .subject("CN=authority")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private static X509Bundle issueCertificate(X509Bundle issuer, int remainingDays)
      throws Exception {
    return beginCertificate(remainingDays).buildIssuedBy(issuer);
  }

  private static CertificateBuilder beginCertificate(int remainingDays) {
    return new CertificateBuilder()
        .subject("CN=node")
        .notBefore(Instant.now().minus(10, DAYS))
        .notAfter(Instant.now().plus(remainingDays, DAYS));
  }

  private static Config createConfig(X509Bundle own, X509Bundle trusted) {
    return new Config(
        "test",
        Map.of(
            "ssl.keystore.key", own.getPrivateKeyPEM(),
            "ssl.keystore.certificate.chain", own.getCertificatePathPEM(),
            "ssl.truststore.certificates", trusted.getCertificatePEM()));
  }
}
