/**
 * Who a client is, what it may do and how fast: SASL, the enforcement of ACLs, and quotas.
 *
 * <p>Owns: each connection's session and the quota balances. Credentials, ACLs and quota rates
 * belong to the metadata image.
 *
 * <p>Thread: the broker's event loop. A worker hashes the passwords of SASL/PLAIN.
 *
 * <p>Depends on: {@code metadata}, {@code protocol}, {@code runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.broker.security;

import org.jspecify.annotations.NullMarked;
