/**
 * The demo: stock Kafka clients on a temporary cluster that loses a broker and its active
 * controller.
 */
@NullMarked
package io.quorumlog.cli.demo;

import org.jspecify.annotations.NullMarked;
