package io.quorumlog.broker.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.metadata.MetadataRecord;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuotaApisTest {
  @ParameterizedTest
  @CsvSource({
    "user,request_percentage",
    "user,controller_mutation_rate",
    "ip,connection_creation_rate"
  })
  void refusesQuotaUntilItsFeatureLevel(String entityType, String key) {
    var broker = new AdminApisFixture(Map.of());
    var request =
        new AlterClientQuotasRequestData()
            .setEntries(
                List.of(
                    new AlterClientQuotasRequestData.EntryData()
                        .setEntity(
                            List.of(
                                new AlterClientQuotasRequestData.EntityData()
                                    .setEntityType(entityType)
                                    .setEntityName(null)))
                        .setOps(
                            List.of(
                                new AlterClientQuotasRequestData.OpData()
                                    .setKey(key)
                                    .setValue(5)))));

    broker.applyRecords(new MetadataRecord.SetFeatureLevel(FeatureLevels.RATE_QUOTAS - 1));
    assertThat(
            broker
                .sendRequest(request, 1, AlterClientQuotasResponseData.class)
                .entries()
                .getFirst()
                .errorMessage())
        .contains("needs feature level 8");
    assertThat(broker.forwardedRequests).isEmpty();

    broker.applyRecords(new MetadataRecord.SetFeatureLevel(FeatureLevels.RATE_QUOTAS));
    assertThat(
            broker
                .sendRequest(request, 1, AlterClientQuotasResponseData.class)
                .entries()
                .getFirst()
                .errorCode())
        .isZero();
    assertThat(broker.forwardedRequests).hasSize(1);
  }
}
