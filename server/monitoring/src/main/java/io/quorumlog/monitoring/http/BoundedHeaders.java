package io.quorumlog.monitoring.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/** Limits the number of a request's headers, because a short one takes 25 times its size. */
final class BoundedHeaders implements HttpHeadersFactory {
  private static final int MAX_HEADER_COUNT = 100;

  @Override
  public HttpHeaders newHeaders() {
    return new DefaultHttpHeaders() {
      @Override
      public HttpHeaders add(CharSequence name, Object value) {
        if (size() >= MAX_HEADER_COUNT) {
          throw new TooLongHttpHeaderException("more than %d headers".formatted(MAX_HEADER_COUNT));
        }
        return super.add(name, value);
      }
    };
  }

  @Override
  public HttpHeaders newEmptyHeaders() {
    return newHeaders();
  }
}
