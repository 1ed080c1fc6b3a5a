# One Ed25519 verification rule

**Problem.** Libraries disagree on unusual signatures, so a hostile origin could make honest servers diverge.

**Choice.** The equation without the cofactor, as ACCP and OpenSSL implement it, plus two checks of our own on the public key:
canonical, and not of small order. The key checks run once for each key, so they cost nothing for each signature. The equation with
the cofactor would have needed BouncyCastle, which is about three times slower.

**Evidence.** 27 vectors were computed with plain integer arithmetic. ACCP behind the key checks agrees on all. Node's OpenSSL without
the key checks accepts the 12 vectors with small-order or non-canonical keys, for which anyone can sign, and agrees on the other 15.
The vectors have not been run on ARM64, where the provider has other code.

**A failure.** The first `TrustRoot` parsed a certificate and then checked its signature. Flipping each bit of a certificate showed
that parsing can throw `ArrayIndexOutOfBoundsException`. The signature is now located by offsets and checked first, so the parser sees
only bytes that the root signed. A peer's TLS certificate still reaches the JDK's parser first; an exception there closes that connection.
