# A mutual TLS client that disconnected was authorized as anonymous

**Found by** a model-run code review.

**Symptom** A client that sent DeleteTopics and closed its connection deleted topics despite a DENY, if `User:ANONYMOUS` or `User:*` had the
right.

**Cause** The certificate was mapped at the first use of the principal, which could follow a round trip to the controller. Netty had removed
the TLS state of the closed channel by then, and no subject meant anonymous.

**Fix** `MovableChannel` keeps the subject from its first read, and `SecuredSession` maps it before the first request is decoded.

**Cost** None.

**Test** `CertificatePrincipalTest.keepsPrincipalOfClientThatDisconnects`
