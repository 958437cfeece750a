# Fixed: part of a rejected replication frame took effect

**Found by** `SeededInputTest`, target `peers`, seed 15.

**Symptom.** A changed frame held an entry with a false start offset, and then an incomplete one. The follower closed the link, but had already deleted its records.
Frames have a checksum, so only a faulty peer can send one.

**Cause.** Each control message and entry was applied as soon as it was decoded.

**Fix.** The whole frame is decoded first. A frame of the catch-up connection has only one entry.
