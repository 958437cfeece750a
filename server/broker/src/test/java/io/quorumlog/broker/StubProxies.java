package io.quorumlog.broker;

import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.function.Function;

/**
 * Implements the few methods of a wide interface that the code under test may call. Any other call
 * fails the test.
 */
final class StubProxies {
  private StubProxies() {}

  static <T> T createStub(Class<T> type, Map<String, Function<Object[], Object>> methodsByName) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (!methodsByName.containsKey(method.getName())) {
                throw new AssertionError("unexpected call to " + method);
              }
              return methodsByName.get(method.getName()).apply(arguments);
            }));
  }
}
