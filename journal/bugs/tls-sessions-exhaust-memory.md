# TLS sessions retained 30 KB each

Found by independent testing of the overload fixes. 9,000 closed connections with long server names left 416 MiB resident.

**Cause.** The JDK caches 20,480 sessions, and a session keeps what its client sent. The charge for a handshake ended with the first request.

**Fix.** The cache holds 256 sessions, and an open connection stays charged with the part of its handshake beyond 4 KiB.

**Test.** `HttpServerTest.largeTlsHandshakeStaysChargedAfterARequest`, for the charge.

**Cost.** A client without session tickets resumes less often.
