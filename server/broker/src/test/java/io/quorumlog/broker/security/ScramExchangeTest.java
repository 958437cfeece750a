package io.quorumlog.broker.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.metadata.ScramCredential;
import io.quorumlog.metadata.ScramMechanism;
import java.util.Base64;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses the example of RFC 7677, section 3. */
class ScramExchangeTest {
  private static final ScramMechanism MECHANISM = ScramMechanism.SHA_256;
  private static final String CLIENT_FIRST_BARE = "n=user,r=rOprNGfwEbeRWgbNEkqO";
  private static final byte[] SALT = Base64.getDecoder().decode("W22ZaJ0SNY7soEsUEjb6gQ==");
  private static final byte[] SALTED_PASSWORD = MECHANISM.saltPassword("pencil", SALT, 4096);
  private static final ScramCredential CREDENTIAL =
      MECHANISM.createCredential("user", SALTED_PASSWORD, SALT, 4096);

  private final Random random = new Random(1);

  @Test
  void derivesTheServerSignatureOfTheRfc() {
    String nonce = "r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
    assertThat(
            MECHANISM.computeMac(
                CREDENTIAL.serverKey(),
                String.join(
                    ",",
                    CLIENT_FIRST_BARE,
                    nonce,
                    "s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096,c=biws",
                    nonce)))
        .asBase64Encoded()
        .isEqualTo("6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
  }

  @Test
  void acceptsProofOnlyInItsOwnExchange() {
    ScramExchange first = startExchange("n,," + CLIENT_FIRST_BARE);
    ScramExchange second = startExchange("n,," + CLIENT_FIRST_BARE);
    String proof = computeProof(first);

    assertThat(first.verifyProof(formatFinalPrefix(first) + proof)).startsWith("v=");
    assertThat(second.verifyProof(formatFinalPrefix(second) + proof)).isNull();
    assertThat(second.verifyProof(formatFinalPrefix(second) + ",p=")).isNull();
    assertThatThrownBy(() -> second.verifyProof(formatFinalPrefix(first) + proof))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "n,,n=user",
        "n,,n=,r=x",
        "n,,n=user,r=",
        "p=tls-unique,,n=user,r=x",
        "n,a=admin,n=user,r=x",
        "n,,m=extension,n=user,r=x"
      })
  void refusesInvalidFirstMessage(String message) {
    assertThatThrownBy(() -> startExchange(message)).isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void refusesOversizedFirstMessage() {
    assertThatThrownBy(() -> startExchange("n,,n=user,r=" + "x".repeat(16_000)))
        .hasMessageContaining("2048 characters");
  }

  private ScramExchange startExchange(String clientFirst) {
    return new ScramExchange(clientFirst, _ -> CREDENTIAL, random);
  }

  private static String formatFinalPrefix(ScramExchange exchange) {
    return "c=biws," + exchange.getServerFirst().split(",", 2)[0];
  }

  private static String computeProof(ScramExchange exchange) {
    byte[] proof = MECHANISM.computeMac(SALTED_PASSWORD, "Client Key");
    byte[] signature =
        MECHANISM.computeMac(
            CREDENTIAL.storedKey(),
            String.join(
                ",", CLIENT_FIRST_BARE, exchange.getServerFirst(), formatFinalPrefix(exchange)));
    for (int index = 0; index < proof.length; index++) {
      proof[index] ^= signature[index];
    }
    return ",p=" + Base64.getEncoder().encodeToString(proof);
  }
}
