/**
 * Verifies JSON Web Tokens against their issuer's keys. Its classes are loaded only if a listener
 * enables OAUTHBEARER.
 *
 * <p>Owns: the cache of the keys.
 *
 * <p>Thread: the broker's worker for tokens, which also fetches the keys.
 *
 * <p>Depends on: {@code broker} and {@code common}.
 */
@NullMarked
package io.quorumlog.node.oauth;

import org.jspecify.annotations.NullMarked;
