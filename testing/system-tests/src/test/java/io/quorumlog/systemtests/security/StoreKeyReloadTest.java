package io.quorumlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.quorumlog.launcher.PropertiesFiles;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.node.config.PropertiesReader;
import io.quorumlog.systemtests.Clients;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** The keys of the object store are replaced without a restart. */
class StoreKeyReloadTest {
  @Test
  void signsRequestsWithReplacedKey() throws Exception {
    Set<String> keyIds = ConcurrentHashMap.newKeySet();
    var store = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    store.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String authorization = exchange.getRequestHeaders().getFirst("Authorization");
            keyIds.add(authorization.replaceAll(".*Credential=([^/]*)/.*", "$1"));
            exchange.sendResponseHeaders(403, -1);
          }
        });
    store.start();
    Map<String, String> settings =
        Map.of(
            "remote.log.s3.endpoint", "http://127.0.0.1:" + store.getAddress().getPort(),
            "remote.log.s3.bucket", "records",
            "remote.log.s3.access.key.id", "expired",
            "remote.log.s3.secret.access.key", "expired-secret",
            "remote.log.manager.task.interval.ms", "200");
    try (var cluster = TemporaryCluster.start(1, 1, settings);
        Admin admin = Clients.createAdmin(cluster);
        var producer = Clients.createProducer(cluster, Map.of())) {
      var topic =
          new NewTopic("events", 1, (short) 1)
              .configs(Map.of("remote.storage.enable", "true", "local.retention.ms", "1"));
      admin.createTopics(List.of(topic)).all().get();
      producer.send(new ProducerRecord<>("events", "value")).get();
      Clients.waitUntil("the store gets a request", () -> !keyIds.isEmpty());

      Path file = cluster.getDirectory().getConfigFile(1);
      Map<String, String> values = PropertiesReader.readValues(file);
      values.put("remote.log.s3.access.key.id", "renewed");
      values.put("remote.log.s3.secret.access.key", "renewed-secret");
      PropertiesFiles.writeValues(file, values);

      Clients.waitUntil("a request has the new key", () -> keyIds.contains("renewed"));
      assertThat(keyIds).containsExactlyInAnyOrder("expired", "renewed");
    } finally {
      store.stop(0);
    }
  }
}
