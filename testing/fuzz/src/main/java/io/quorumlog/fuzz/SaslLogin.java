package io.quorumlog.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorumlog.metadata.ScramCredential;
import io.quorumlog.metadata.ScramMechanism;
import java.util.Base64;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;

/**
 * The client's side of a SASL exchange.
 *
 * @param usesBareTokens whether tokens are frames of their own, as after handshake version 0
 * @param mutator may change each token before it is sent
 */
record SaslLogin(RawClient client, boolean usesBareTokens, UnaryOperator<byte[]> mutator) {
  static final String USER_NAME = "ann";
  static final int ITERATION_COUNT = ScramMechanism.MIN_ITERATION_COUNT;
  private static final String PASSWORD = "the password of the fuzzed cluster only";
  private static final ScramMechanism MECHANISM = ScramMechanism.SHA_256;
  private static final byte[] SALTED_PASSWORD =
      MECHANISM.saltPassword(PASSWORD, getSalt(), ITERATION_COUNT);

  static byte[] getSalt() {
    return ScramMechanism.formatSalt(USER_NAME);
  }

  static byte[] getSaltedPassword() {
    return SALTED_PASSWORD.clone();
  }

  void runPlain(boolean knowsPassword) {
    sendHandshake("PLAIN");
    exchangeToken(mutateText("\0" + USER_NAME + "\0" + (knowsPassword ? PASSWORD : "wrong")));
  }

  /** The proof covers the first message as it was sent, so that a changed one reaches the check. */
  void runScram(boolean knowsPassword) {
    sendHandshake(MECHANISM.getSaslName());
    byte[] clientFirst = mutateText("n,,n=" + USER_NAME + ",r=nonce");
    String serverFirst = exchangeToken(clientFirst);
    String clientFinal = "c=biws," + serverFirst.split(",", 2)[0];
    String authMessage =
        String.join(
            ",", new String(clientFirst, UTF_8).replaceFirst("^n,,", ""), serverFirst, clientFinal);
    byte[] saltedPassword = knowsPassword ? SALTED_PASSWORD : new byte[SALTED_PASSWORD.length];
    ScramCredential credential =
        MECHANISM.createCredential(USER_NAME, saltedPassword, getSalt(), ITERATION_COUNT);
    byte[] proof = MECHANISM.computeMac(saltedPassword, "Client Key");
    byte[] signature = MECHANISM.computeMac(credential.storedKey(), authMessage);
    for (int index = 0; index < proof.length; index++) {
      proof[index] ^= signature[index];
    }
    exchangeToken(mutateText(clientFinal + ",p=" + Base64.getEncoder().encodeToString(proof)));
  }

  private void sendHandshake(String mechanismName) {
    client.sendRequest(
        new SaslHandshakeRequestData().setMechanism(mechanismName), usesBareTokens ? 0 : 1);
    client.waitForResponseOrClose();
  }

  private byte[] mutateText(String text) {
    return mutator.apply(text.getBytes(UTF_8));
  }

  /** Returns the server's token, which is empty after a failure. */
  private String exchangeToken(byte[] token) {
    if (!client.isConnected()) {
      return "";
    }
    if (usesBareTokens) {
      return new String(client.exchangeBareFrame(token), UTF_8);
    }
    client.sendRequest(new SaslAuthenticateRequestData().setAuthBytes(token), 2);
    return client.waitForResponseOrClose() instanceof SaslAuthenticateResponseData response
        ? new String(response.authBytes(), UTF_8)
        : "";
  }
}
