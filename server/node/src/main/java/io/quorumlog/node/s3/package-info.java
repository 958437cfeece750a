/**
 * The {@code ObjectStore} of the storage tier on an S3-compatible server. Each request blocks a
 * virtual thread. Only {@code S3ObjectStore} refers to the AWS SDK, so a broker without a store
 * loads none of it.
 */
package io.quorumlog.node.s3;
