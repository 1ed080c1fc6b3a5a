package org.dunmore.weft.core.graph;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.TrustRoot;

/** The certificates of a pack's origins: the stored ones, and those in the pack, which are verified only if needed. */
final class PackCertificates {
    private final Chains chains;
    private final List<byte[]> encodedCertificates;
    private final TrustRoot trustRoot;
    private final Map<ServerKey, ServerCertificate> verifiedCertificates = new HashMap<>();
    private int verifiedCount;

    PackCertificates(Chains chains, List<byte[]> encodedCertificates, TrustRoot trustRoot) {
        this.chains = chains;
        this.encodedCertificates = encodedCertificates;
        this.trustRoot = trustRoot;
    }

    /** Throws {@link MalformedDataException} if {@code key} is new to the room and the pack does not certify it. */
    ServerCertificate getCertificate(ServerKey key) {
        Origin origin = chains.findOrigin(key);
        if (origin != null) {
            return origin.getCertificate();
        }
        if (verifiedCertificates.isEmpty()) {
            encodedCertificates.forEach(this::verifyCertificate);
        }
        ServerCertificate certificate = verifiedCertificates.get(key);
        if (certificate == null) {
            throw new MalformedDataException("pack has no certificate for origin " + key);
        }
        return certificate;
    }

    /** Returns how many certificates were verified since the last call. */
    int takeVerifiedCount() {
        int count = verifiedCount;
        verifiedCount = 0;
        return count;
    }

    private void verifyCertificate(byte[] encoded) {
        verifiedCount++;
        ServerCertificate certificate = trustRoot.verifyCertificate(encoded);
        if (verifiedCertificates.put(certificate.key(), certificate) != null) {
            throw new MalformedDataException("pack has two certificates for origin " + certificate.key());
        }
    }
}
