package io.quorumlog.common.config;

/** How a listener encrypts and authenticates, with Kafka's names. */
public enum SecurityProtocol {
  PLAINTEXT,
  SSL,
  SASL_PLAINTEXT,
  SASL_SSL;

  public boolean usesTls() {
    return this == SSL || this == SASL_SSL;
  }

  public boolean usesSasl() {
    return this == SASL_PLAINTEXT || this == SASL_SSL;
  }
}
