package io.quorumlog.systemtests.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.utils.internals.SecurityUtils;

/** One row of the API table in docs/compatibility.md. */
record DocumentedApi(ApiKeys key, int minVersion, int maxVersion, List<Right> rights) {
  private static final Pattern TABLE_ROW =
      Pattern.compile("(?m)^\\| (\\w+) \\((\\d+)\\) \\| (\\d+)-(\\d+) \\|([^|]*)\\|");
  private static final Pattern RIGHT =
      Pattern.compile("(\\w+) on (topic|group|cluster|transactional id)");

  record Right(AclOperation operation, ResourceType resourceType) {
    AclBinding createAcl(AclPermissionType permission) {
      return new AclBinding(
          new ResourcePattern(
              resourceType,
              resourceType == ResourceType.CLUSTER ? Resource.CLUSTER_NAME : "*",
              PatternType.LITERAL),
          new AccessControlEntry("User:ANONYMOUS", "*", operation, permission));
    }
  }

  static List<DocumentedApi> readTable() throws IOException {
    List<DocumentedApi> apis = new ArrayList<>();
    for (var row :
        TABLE_ROW
            .matcher(Files.readString(Path.of("../../docs/compatibility.md")))
            .results()
            .toList()) {
      ApiKeys key = ApiKeys.forId(Integer.parseInt(row.group(2)));
      assertThat(row.group(1)).isEqualTo(key.name);
      List<Right> rights =
          RIGHT
              .matcher(row.group(5))
              .results()
              .map(
                  right ->
                      new Right(
                          SecurityUtils.operation(right.group(1)),
                          ResourceType.fromString(right.group(2).replace(' ', '_'))))
              .toList();
      apis.add(
          new DocumentedApi(
              key, Integer.parseInt(row.group(3)), Integer.parseInt(row.group(4)), rights));
    }
    return apis;
  }
}
