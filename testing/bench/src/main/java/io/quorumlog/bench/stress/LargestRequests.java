package io.quorumlog.bench.stress;

import io.quorumlog.launcher.BrokerConnection;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.Schema;

/**
 * Sends the request of each API that has the most entries within the default {@code
 * request.max.fields}. An API whose requests have no array has nothing that grows.
 */
final class LargestRequests {
  private static final int MAX_FIELD_COUNT = 500_000;
  private static final int MIN_FIELD_COUNT = 10_000;
  private static final int SAMPLE_ENTRY_COUNT = 1000;

  /**
   * How to build a request of any size.
   *
   * @param toCoordinator whether it goes to the coordinator of {@link RequestEntries#GROUP_ID}
   */
  record Shape(
      ApiKeys apiKey,
      int version,
      boolean toCoordinator,
      Function<RequestEntries, ApiMessage> builder) {}

  private LargestRequests() {}

  static List<StressLoad> listLoads() {
    List<Shape> shapes =
        Stream.of(PartitionRequestShapes.ALL, GroupRequestShapes.ALL, AdminRequestShapes.ALL)
            .flatMap(List::stream)
            .toList();
    return Stream.concat(
            shapes.stream()
                .map(
                    shape ->
                        new StressLoad(
                            "largest-" + shape.apiKey().name,
                            target -> sendLargestRequest(target, shape))),
            Stream.of(new StressLoad("largest-coverage", target -> checkCoverage(target, shapes))))
        .toList();
  }

  /**
   * A broker with little memory has a lower limit, and closes the connection of a larger request.
   */
  private static String sendLargestRequest(StressTarget target, Shape shape) throws IOException {
    int fieldLimit = Math.min(MAX_FIELD_COUNT, target.scaleCount(MAX_FIELD_COUNT));
    while (true) {
      try {
        return sendRequest(target, shape, fieldLimit);
      } catch (EOFException | SocketException e) {
        fieldLimit = fieldLimit * 2 / 3;
        if (fieldLimit < MIN_FIELD_COUNT) {
          throw e;
        }
      }
    }
  }

  private static String sendRequest(StressTarget target, Shape shape, long fieldLimit)
      throws IOException {
    IntFunction<ApiMessage> builder =
        count -> shape.builder().apply(new RequestEntries(target, count));
    short version = (short) shape.version();
    int entryCount = SAMPLE_ENTRY_COUNT;
    ApiMessage request = builder.apply(entryCount);
    long fieldCount = FieldCounter.countFields(request, version);
    do {
      entryCount = (int) (entryCount * fieldLimit * 0.999 / fieldCount);
      request = builder.apply(entryCount);
      fieldCount = FieldCounter.countFields(request, version);
    } while (fieldCount > fieldLimit);
    int brokerId =
        shape.toCoordinator()
            ? target.findCoordinator(RequestEntries.GROUP_ID)
            : target.getMainBrokerId();
    byte[] frame = RawConnection.encodeFrame(request, version);
    try (var connection = new RawConnection(target, brokerId)) {
      return "%d entries, %d kB, response %d kB"
          .formatted(entryCount, frame.length / 1000, connection.exchangeFrame(frame) / 1000);
    }
  }

  private static String checkCoverage(StressTarget target, List<Shape> shapes) throws IOException {
    try (BrokerConnection connection = target.connect(target.getMainBrokerId())) {
      var served =
          connection
              .sendRequest(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class)
              .apiKeys();
      List<ApiKeys> missing =
          served.stream()
              .filter(api -> hasArray(ApiKeys.forId(api.apiKey()), api.maxVersion()))
              .map(api -> ApiKeys.forId(api.apiKey()))
              .filter(apiKey -> shapes.stream().noneMatch(shape -> shape.apiKey() == apiKey))
              .toList();
      if (!missing.isEmpty()) {
        throw new IllegalStateException("no largest request is defined for " + missing);
      }
      return "%d of %d APIs have arrays".formatted(shapes.size(), served.size());
    }
  }

  private static boolean hasArray(ApiKeys apiKey, short version) {
    Schema schema = apiKey.messageType.requestSchemas()[version];
    return Arrays.stream(schema.fields()).anyMatch(field -> field.def.type.isArray());
  }
}
