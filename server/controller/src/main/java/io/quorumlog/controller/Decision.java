package io.quorumlog.controller;

import io.quorumlog.metadata.MetadataRecord;
import java.util.List;

/**
 * The outcome of an operation on the latest image, uncommitted changes included. The response is
 * sent once the records and all earlier ones have committed; without records, once leadership is
 * also confirmed.
 *
 * @param records one atomic batch, possibly empty
 */
public record Decision<T>(List<MetadataRecord> records, T response) {}
