/**
 * The soak test: it runs a local cluster under a load whose live data is constant, and checks that
 * no node's resource use grows.
 */
@NullMarked
package io.quorumlog.verify.soak;

import org.jspecify.annotations.NullMarked;
