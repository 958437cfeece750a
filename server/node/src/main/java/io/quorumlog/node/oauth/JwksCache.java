package io.quorumlog.node.oauth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import java.io.IOException;
import java.net.URL;
import java.text.ParseException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The issuer's latest keys. They stay in use while its URL fails, so that an outage does not stop
 * the clients that have valid tokens. Confined to one worker.
 */
final class JwksCache implements JWKSource<JwksCache.Selection> {
  /** Receives the thumbprints of the keys that match one token. */
  record Selection(Set<String> keyThumbprints) implements SecurityContext {}

  private static final Logger LOG = LoggerFactory.getLogger(JwksCache.class);
  private static final int FETCH_TIMEOUT_MILLIS = 3000;
  private static final int MAX_JWKS_BYTES = 1 << 20;

  /** RFC 7518, section 3.3. */
  private static final int MIN_RSA_KEY_BITS = 2048;

  /** Any client can name an unknown key, which causes at most two fetches in this time. */
  private static final long RATE_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** All tokens wait for a fetch, so a failed refresh is repeated after this many durations. */
  private static final int BACKOFF_FACTOR = 10;

  private final URL url;
  private final long refreshNanos;
  private JWKSet keys = new JWKSet();

  /** When a token of a known key next causes a fetch. */
  private long expiryNanos = System.nanoTime();

  private long nextFetchNanos = expiryNanos;
  private long lastFetchNanos = expiryNanos - RATE_LIMIT_NANOS;

  JwksCache(URL url, Duration refreshInterval) {
    this.url = url;
    this.refreshNanos = refreshInterval.toNanos();
  }

  /**
   * {@inheritDoc}
   *
   * @throws KeySourceException if no key matches, and the issuer may have published one
   */
  @Override
  public List<JWK> get(JWKSelector selector, Selection selection) throws KeySourceException {
    List<JWK> matches = selectKeys(selector);
    selection.keyThumbprints().addAll(computeThumbprints(matches));
    return matches;
  }

  Set<String> listKeyThumbprints() {
    long nowNanos = System.nanoTime();
    if (nowNanos - expiryNanos >= 0 && nowNanos - nextFetchNanos >= 0) {
      refreshKeys();
    }
    return computeThumbprints(keys.getKeys());
  }

  private static Set<String> computeThumbprints(List<JWK> keys) {
    Set<String> thumbprints = new HashSet<>();
    for (JWK key : keys) {
      try {
        thumbprints.add(key.computeThumbprint().toString());
      } catch (JOSEException e) {
        throw new IllegalStateException("SHA-256 is unavailable", e);
      }
    }
    return thumbprints;
  }

  private List<JWK> selectKeys(JWKSelector selector) throws KeySourceException {
    List<JWK> matches = selector.select(keys);
    long nowNanos = System.nanoTime();
    if ((matches.isEmpty() || nowNanos - expiryNanos >= 0)
        && nowNanos - nextFetchNanos >= 0
        && refreshKeys()) {
      return selector.select(keys);
    }
    if (matches.isEmpty()) {
      throw new KeySourceException("no previous key matches");
    }
    return matches;
  }

  /** Returns whether the fetch has succeeded. */
  private boolean refreshKeys() {
    long startNanos = System.nanoTime();
    boolean hasSucceeded = false;
    try {
      keys = parseKeys(fetchText());
      hasSucceeded = true;
    } catch (IOException | ParseException e) {
      LOG.warn("Cannot fetch {}, so its previous keys stay in use: {}", url, e.getMessage());
    }
    long endNanos = System.nanoTime();
    long durationNanos = endNanos - startNanos;
    if (hasSucceeded) {
      expiryNanos = startNanos + refreshNanos;
    } else if (endNanos - expiryNanos >= 0) {
      expiryNanos = endNanos + Math.min(BACKOFF_FACTOR * durationNanos, refreshNanos / 2);
    }
    // The tokens of known keys that have waited for this fetch must not wait for another.
    long delayNanos =
        Math.max(keys.isEmpty() ? 0 : durationNanos, lastFetchNanos + RATE_LIMIT_NANOS - endNanos);
    nextFetchNanos = endNanos + Math.min(delayNanos, refreshNanos / 2);
    lastFetchNanos = startNanos;
    return hasSucceeded;
  }

  /** Skips each unusable key, as RFC 7517, section 5, recommends. */
  private JWKSet parseKeys(String text) throws ParseException {
    Map<String, Object> document = JSONObjectUtils.parse(text);
    List<Object> members = document == null ? null : JSONObjectUtils.getJSONArray(document, "keys");
    if (members == null) {
      throw new ParseException("the document has no member 'keys'", 0);
    }
    List<JWK> usableKeys = new ArrayList<>();
    for (int index = 0; index < members.size(); index++) {
      try {
        usableKeys.add(parseKey(members.get(index)));
      } catch (ParseException | RuntimeException e) {
        LOG.warn("Ignoring the key at index {} of {}: {}", index, url, e.getMessage());
      }
    }
    return new JWKSet(usableKeys);
  }

  private static JWK parseKey(Object member) throws ParseException {
    JWK key = JWK.parse(JSONObjectUtils.getJSONObject(Map.of("key", member), "key"));
    if (key instanceof RSAKey && key.size() < MIN_RSA_KEY_BITS) {
      throw new ParseException(
          "an RSA key needs %d bits, and this has %d".formatted(MIN_RSA_KEY_BITS, key.size()), 0);
    }
    return key;
  }

  /**
   * Other tokens wait for a fetch, and socket timeouts bound neither a DNS lookup nor a response
   * that arrives slowly. The interruption of a virtual thread closes its socket.
   */
  private String fetchText() throws IOException {
    var retriever =
        new DefaultResourceRetriever(FETCH_TIMEOUT_MILLIS, FETCH_TIMEOUT_MILLIS, MAX_JWKS_BYTES);
    var fetch = new FutureTask<>(() -> retriever.retrieveResource(url));
    Thread.ofVirtual().name("jwks-fetch").start(fetch);
    try {
      return fetch.get(FETCH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).getContent();
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    } catch (TimeoutException e) {
      throw new IOException("no complete response in %d ms".formatted(FETCH_TIMEOUT_MILLIS), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the fetch was interrupted", e);
    } finally {
      fetch.cancel(/* mayInterruptIfRunning= */ true);
    }
  }
}
