package io.towline.network;

/** How a listener encrypts and authenticates. */
public enum SecurityProtocol {
  PLAINTEXT(0, false, false),
  SSL(1, true, false),
  SASL_PLAINTEXT(2, false, true),
  SASL_SSL(3, true, true);

  private final short id;
  private final boolean usesTls;
  private final boolean usesSasl;

  SecurityProtocol(int id, boolean usesTls, boolean usesSasl) {
    this.id = (short) id;
    this.usesTls = usesTls;
    this.usesSasl = usesSasl;
  }

  /** The code in registrations. */
  public short id() {
    return id;
  }

  public boolean usesTls() {
    return usesTls;
  }

  public boolean usesSasl() {
    return usesSasl;
  }
}
