package io.quorumlog.recovery;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireTag;
import io.quorumlog.metadata.SecurityChange;
import java.util.UUID;

/** The unit in which {@link SettingsMerge} chooses between metadata histories. */
@Since(FeatureLevels.SETTING_CHANGES)
sealed interface SettingKey {
  /** All overrides of a topic, because only some of their combinations are valid. */
  @WireTag(1)
  record Topic(UUID topicId) implements SettingKey {}

  /** All overrides of a broker, or the cluster's defaults. */
  @WireTag(2)
  record Broker(int brokerId) implements SettingKey {}

  /** The credential, ACL or quota that {@code removal} removes. */
  @WireTag(3)
  record Security(SecurityChange removal) implements SettingKey {
    static Security fromChange(SecurityChange change) {
      return new Security(
          switch (change) {
            case SecurityChange.SetCredential(var credential) ->
                new SecurityChange.RemoveCredential(credential.userName(), credential.mechanism());
            case SecurityChange.AddAcl(var acl) -> new SecurityChange.RemoveAcl(acl);
            case SecurityChange.SetQuota(var quota) -> new SecurityChange.RemoveQuota(quota.key());
            case SecurityChange.RemoveCredential _,
                SecurityChange.RemoveAcl _,
                SecurityChange.RemoveQuota _ ->
                change;
          });
    }
  }
}
