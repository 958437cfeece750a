package io.quorumlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.Acl;
import io.quorumlog.metadata.SecurityChange;
import io.quorumlog.metadata.SecurityImage;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.protocol.admin.TopicResult;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SecurityAdministrationTest {
  private final SecurityAdministration administration =
      new SecurityAdministration(new Settings(Map.of("security.max.entries", "10")));

  @Test
  void limitsTotalLengthOfNames() {
    assertThat(decideChange(createImage("a"), addAcl("b")).errorCode()).isZero();
    assertThat(decideChange(createImage("a", "b"), addAcl("c")).errorMessage())
        .contains("1518 characters", "security.max.entries=10");
  }

  @Test
  void removesAclWhileNamesExceedLimit() {
    var removal = new SecurityChange.RemoveAcl(createLongAcl("a"));
    assertThat(decideChange(createImage("a", "b", "c", "d"), removal).errorCode()).isZero();
  }

  private TopicResult decideChange(SecurityImage image, SecurityChange change) {
    var request =
        new AdminRequest.ChangeSecurity(
            List.of(List.of(SecurityChange.CODEC.encodeToBytes(change))));
    return administration.decideChanges(image, request).response().getFirst();
  }

  private static SecurityImage createImage(String... letters) {
    return SecurityImage.EMPTY.applyChanges(
        List.of(letters).stream().map(SecurityAdministrationTest::addAcl).toList());
  }

  private static SecurityChange addAcl(String letter) {
    return new SecurityChange.AddAcl(createLongAcl(letter));
  }

  private static Acl createLongAcl(String letter) {
    return new Acl("User:a", "*", 2, letter.repeat(500), false, 3, true);
  }
}
